# Going through "What is not promised"

At 9f36eb2 that list in docs/concepts/guarantees.md had thirteen entries, and several were losses that an accident could cause. **They got past the tests because
they were listed:** a check from the documents alone does not test what the documents disclaim. This entry gives a verdict on each.

## The list

| entry | verdict |
| --- | --- |
| What you give up by name | Stays. It takes a setting or a flag that names the loss. |
| A resent event without a key runs twice | Cannot be fixed. Two equal events can both be meant, and only their sender knows. Keys and ids say so. |
| A body that collides with a key's fingerprint | [Fixed](posted-events.md): `a_key_is_refused_with_a_body_that_was_made_to_collide`. |
| A shortened order log goes unnoticed | [Fixed](witnesses.md) wherever a witness is left, which that entry spells out: `a_checkpoint_halts_a_restored_log_though_no_node_remembers_it` and its neighbours. |
| No order between partitions or concurrent requests | No loss. There is no such order to keep. |
| An impure application is not always caught | Cannot be fixed in general, as code may differ only on the thousandth run. `Harness` now compares several runs, and replicas compare theirs. |
| No bound on time | Cannot be fixed while a fault lasts. No loss. |
| No bound on memory | [Fixed](memory-bound.md). |
| A copy of a checkpoint lacks later events and unpublished results | [Fixed](lost-topics.md): `starting_over_as_the_runbook_says_keeps_and_publishes_every_acknowledged_event`. |
| No checksum covers `snapshot.json` | Fixed: `no_changed_bit_of_snapshot_json_changes_what_it_says`. |
| An export without that file passes for a hand-written folder | Fixed, but for a copy of the CSV files alone: `an_export_without_its_snapshot_json_does_not_pass_for_tables_written_by_hand`. |
| Two `init`s on one set of topics | Fixed: `exactly_one_of_several_racing_inits_gets_the_topics_whoever_created_them`, `a_topic_that_init_cannot_claim_is_refused_with_the_command_that_claims_it`. |
| Compaction or a damaged offset skips events | [Fixed](source-gaps.md): `a_gap_holds_its_partition_through_restarts_and_takeovers_until_a_skip_names_it`. |
| Waits without an alert | [Fixed](source-gaps.md): `a_transaction_that_stays_open_raises_an_alert_until_it_ends`, `a_batch_too_large_to_fetch_holds_only_its_partition_until_it_is_skipped`. |
| A lost tail of results, refilled and deleted | Fixed where evidence is left: `a_lost_tail_is_noticed_though_foreign_records_refill_its_offsets_and_exactly_those_are_deleted`. |

## What the promises assume of Kafka

| assumption | verdict |
| --- | --- |
| Kafka keeps what it has fsynced, and producers use `acks=all` | Cannot be fixed. An event that vanishes before any node has read it leaves no trace. |
| The topics' settings hold | Checked. Compaction and retention now hold the partition if they remove an unread event. |
| Nobody deletes unread events, and producers end their transactions | The first holds the partition. The second loses nothing, and raises an alert. |
| Brokers write results to disk within 12 minutes | A loud loss: the partition is held, and the alert says so. `flush.messages=1` on the results topics removes the assumption, at the price of an fsync. |
| Nobody forges the ledger's header | Takes malice. An ACL keeps such a writer out. |

## Exports

`snapshot.json` holds the positions from which `--start export` resumes, so one changed digit skipped or repeated events. Its checksum leaves out the row
counts and the tables' checksums. Those are compared with the files anyway, and the documented way to edit a table changes them. A flipped bit in the
word `rows` had made the whole export pass for a hand-written folder, and one in a name under `checksums` had turned that table's check off.

| how to know an export without `snapshot.json` (reasoned) | verdict |
| --- | --- |
| Hand-written folders must declare themselves | It breaks the first thing that every user does. |
| A comment, a byte order mark or odd quoting in each CSV file | Other programs read these files, and would trip over it. |
| **A second file in the folder, and a label in each Parquet file** | Chosen. |

So CSV files that are copied alone cannot be told from hand-written ones: they are the same bytes. `--start export` still refuses them.

## Two `init`s

A results topic that somebody else had created was labelled by reading its settings and then writing one. Four racing `init`s all passed, in the first try.
And where Kafka forbade the write, `init` only warned.

| option (reasoned) | verdict |
| --- | --- |
| Write the label, wait, and read it again | A pause between the read and the write defeats any wait. |
| A record or an aborted transaction in the topic | Result *n* would no longer be at offset *n*. |
| A topic that serves as a lock | Where topics are made by hand, `init` may not create one. |
| An offset commit under a group's generation | A true compare-and-set, but it takes four more requests, and offsets expire. |
| **Append a bid to a setting that is a list, and let the first bid win** | Chosen. The controller appends atomically. |

Where Kafka refuses the bid, `init` fails, and gives the command with which an administrator sets the label. Somebody who removes both the bid and the label
before the first result can still let a second ledger in. Neither ledger loses anything then, and both raise `foreign_results`.

## A lost tail that is refilled and deleted

A broker notices a lost tail by the leader epoch before the fetched offset, and forgets the epochs of deleted records. So when a partition has a new leader,
and its log begins exactly at the ledger's mark, the publisher now asks which sequence the broker expects of its producer. A lower one holds the partition, and
suggests the true count.

If the broker has forgotten the producer, nothing is left to compare. Holding then was rejected: every idle partition looks the same after retention and a restart.
The topic is also just as it would be without the power cut, since the same deletion would have taken those results.
