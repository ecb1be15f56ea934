# The last check of 0.3.0

Models that had written none of the code made it, on one 32-core VM, and all verdicts are model-labelled. The code was frozen at 98683a45.

## The promises

[The list](../../checks/independent/promises.tsv) has the 461 promises of 0.2.0, eleven of them reworded where the behaviour changed on purpose, and 26 new ones.

| verdict | promises |
| --- | --- |
| held in an independent run | 214 |
| held by the project's tests alone | 194 |
| broken by an open bug | 53 |
| not checked | 26 |

Most of the independent verdicts come from the two tests below, and so from before the last fixes. The tests that the list names were read, a few only by their names, and they passed in the full check
of the frozen code. The exceptions are the simulators' two long suites, which had not ended when that check was stopped. No verdict rests on those alone.

Of the unchecked ones, seven concern saved data or answers: H18 (a key's age after a leap of the uptime), N22 (a stopping node answers what it has taken), KA11 (trimming by printed offsets),
SC6 (outputs that never use the registry), F7 (the feed's Connect types), D13 (a variant that a handler lacks) and B13 (old programs keep working).

## Two independent tests

Both ran on e131f614, before the last fixes, at load averages of 60 to 160, and judged no speed. Each wrote its own clients, model and judges, and saw those catch forged records.
Power cuts were real, on loop devices. Their programs are not kept. Each mended its own rig after failed runs.

Two further models read those changes, and saw none that hides a loss. They found these weaknesses:

- Three probes of the cluster test became laxer. One sleeps after a `NOT_COORDINATOR`, one takes a broken connection for a 431, and one never demands the error for a gap in sequences. A fourth dropped a partition.
- Its flooders now get their producer ids at the start, which avoids a real failure of franz-go. That is listed.
- In the data test, damage excuses a node's next three stops. Every Kafka acknowledgement from before a failover may be lost, even if the backup held it. Producers are purged at each takeover, which would hide their stalls.

| test | what it did | checked |
| --- | --- | --- |
| clusters | Up to three overlapping faults, floods and the proxy, also in resizes, deploys and upgrades to a made-up release | 22.7 million events, 34,875 reads and 69 exports, in about 565 faults and 219 floods |
| data | SQL applications under power cuts, damaged files, deploys and failovers, with the sink and backups | 3.6 million events in about 180 faults or operations; 249 damaged or lost files; 31,000 events against PostgreSQL 15 |

No acknowledged event was lost in those faults, and no result, read or export differed from the serial run. They found these:

| find | outcome |
| --- | --- |
| After a stricter SQL `deploy`, the retry of an applied event was `malformed`. | [Fixed](../bugs/sql-retry-fails-after-a-deploy.md) for `deploy`. Open for Rust and for copied tables. |
| A start from an export with a changed SQL file lost its timers. | Fixed. |
| Behind the proxy, franz-go failed its events after an outage. | [Fixed](../bugs/proxy-closes-politely.md). |
| A producer without idempotence repeats events after a short pause. | Open. |
| A build that differed on 1% of events took over. | Open. |
| SQL exceeds `memory_mib`; `layout apply` fails late in a half-done deploy; `epochs_in_flight` refuses its default; librdkafka's admin client times out after a restart. | Open. |

Of the cluster test's 50 runs, 24 did not pass:

| runs | why |
| --- | --- |
| 5 | The proxy's bug. In one, Java also ran into its own `max.block.ms`. |
| 3 | Producers without idempotence repeated 486 events. The other runs allowed such repeats. |
| 1 | The build with other logic took over, so that record was not judged. |
| 5 | The late `layout apply`, `epochs_in_flight`, and in three the admin client or faults of the probes. |
| 7 | Mistakes of the rig: wrong zones, a wrong expectation, a wrong build, a missing index, and three before any fault. |
| 3 | Two forged records, and disabled fsyncs, which must fail. |

The data test's other failed runs were put down to its rig. Four ended before any check, one had a producer without an address, and one crashed on the disk that it had filled. In one, the model misread padding,
and that record passed once it was mended. Four seeds read only the feed's first page, and one of them was repeated and passed. Two probes had mistakes. In one run a node found an empty file after a power cut,
probably because the rig had copied its folder without a sync.

Neither tried large tables, real networks, TLS, poison events or PostgreSQL 18. An outside Kafka had one run.

## On the frozen code

These ran at once, beside the simulators and the planted bugs, and the load average rose to 370. That is far more than was planned. They do not cover 9a9c56f5, a later fix of the engine.
The whole `run.sh --release` did not run.

**The two tests' best runs** were repeated once. Five of the cluster test's six passed, with seed 1355. In the sixth, all nodes were down for 80 s. Producers behind the proxy now lost nothing, but a
franz-go group got no result within 100 s, and rejoined after 2.5 minutes. That is an open bug. Eight of the data test's nine passed, with 576,654 events under faults. The ninth ran out of time after one of its three
seeds, and the other two passed when they were run by themselves.

**The scripts of earlier bugs** have 283 cases, and all ran. Of those, 280 showed no bug, among them every one that was open at b4edeaf4. Their controls were not run.

| script | what happened |
| --- | --- |
| `split_zone_strands_its_clients` | **It showed its bug.** A node that was cut off named only its own zone, and 16 of 48 producers waited 4 to 11.7 s. Two repeats waited under 0.5 s, as did two runs of earlier builds. It is open. |
| `store_requests_grow_as_the_square` | **It failed three times.** A node's connections grew 3.5 times from 8 to 32 nodes on an earlier build, then 3.9, and 3.2 with the load average down to about 50. It allows 2.5. Requests did not grow. It is open. |
| `damaged_spill_enters_the_checkpoint` | It found nothing to damage, also in a trial, and when it waited 30 s. The checkpoint now waits in a file that is not mapped. A copy zeroed the first or a middle block of that file. Both times the node stopped and named the disk, and the checkpoint was whole. |

Ten other scripts ran as adapted copies, with the same faults and verdicts. Each had failed in a trial on an earlier build for lack of a step that the changelog names. No second model has read these changes.

| the copy adds | scripts |
| --- | --- |
| `--tables-only` | `export_does_not_load`, `later_version_refuses_an_earlier_export`, `large_parent_overruns_memory_at_load`, `repeated_text_in_parquet_overruns_memory_at_load` |
| `--accept-missing-events` | `drill_passes_for_the_takeover_without_the_backup`, `fallback_restore_meets_a_rejected_poison_event` |
| `version hotfix` | `timers_block_a_hotfix`, `thinning_loses_moments_after_a_hotfix` |
| `--accept-data-loss`, to turn a feed off | `sink_empties_a_table_of_the_users`, `one_denied_topic_stops_all_sources` |

Those trials covered 272 cases. In them `store_without_s3s_extras` also failed, as its SeaweedFS answered writes with 500, for a reason that is not known. It passed on the frozen code.
Others had no verdict only because a binary was not built yet.

## What 0.2.0 had recorded as open

These are the items of the list at 1421f433 that concern saved data or answers, under its numbers. "Listed" means in [the open bugs](../../checks/known-bugs/README.md), and
"not promised" that [the guarantees](../../docs/concepts/guarantees.md#what-is-not-promised) except it.

| item | verdict | where |
| --- | --- | --- |
| 1, 2. Unpatched Kafka loses acknowledged events. | open | Listed. `init` now refuses such brokers. |
| 3, 7. librdkafka loses its first events, or writes one twice. | open | Listed. |
| 4. An aborted transaction runs on Kafka 4.3. | open | Listed. |
| 5. Two damaged leader epochs repeat the events of an unsynced source. | fixed in part | `nor_do_they_run_again_in_a_source_that_may_lose_its_tail`. It is listed for ledgers of the earliest builds. |
| 6. Rival founders overwrite a new lane. | fixed | `a_rival_founder_that_wakes_late_overwrites_nothing_and_joins` |
| 8. A binary batch runs in pieces. | fixed | `a_binary_batch_is_refused_whatever_its_pieces_look_like` |
| 9. A rare kind of event is in no sample. | fixed | `a_rare_kind_of_event_is_tried_even_after_a_kill_at_its_checkpoint` |
| 10, 26. A refused build takes over by clean stops, and cannot be rolled back. | fixed | `a_build_that_was_refused_takes_over_only_on_the_operators_word`, `a_hotfix_is_rolled_back_under_load`. A build that no sample exposes still takes over, which is now listed. |
| 11. Restored log servers wait for no witness. | fixed in part | `a_node_that_ran_through_a_later_timeline_does_not_go_on_with_the_old_servers`. A store that was rolled back, and a paused node that was given up, are listed. |
| 12. Restored log disks go unnoticed without a witness. | open | Not promised. |
| 13. An old region answers after a failover. | open | Listed. With a lease, answers until it lapses are still lost. |
| 14. A restore of an earlier moment is no takeover, and a suspended node outlives its lease. | not a bug; fixed | The first is called a copy. `a_pause_counts_if_either_clock_shows_it_and_no_clock_takes_time_back` |
| 15. A failover loses the backup's lag, and rewinds consumers. | not a bug; fixed | The loss needs `--accept-data-loss`. `kafka_clients_learn_which_offsets_a_failover_took_back` |
| 16. Clocks that are ahead at a start fire timers early. | fixed in part | `a_start_with_a_fast_clock_fires_no_timer_early`. It is listed for a first start, a restore and a reboot of all. |
| 17. The slower of two clocks counts. | fixed | `each_fault_has_its_outcome` |
| 18. A registry's denial rejects events, and its outage loses `acks=0` batches. | fixed | `a_denial_rejects_no_event_however_long_it_lasts_unless_an_operator_names_the_id`, `a_batch_that_its_client_would_not_send_again_waits_for_the_registry` |
| 19. A schema leaves a member of a result out. | not a bug | A header has it: `a_record_whose_schema_lacks_a_member_carries_its_whole_json`. |
| 20. Nondeterministic code gives an answer that no replay repeats. | open | Not promised. `Harness` now notices a clock in milliseconds. |
| 21. A ledger of 61cd04c trusts its first confirmed build. | open | The changelog's upgrade steps ask for the operator's word. |
| 22. Lost results are refilled by another writer, and deleted. | open | Not promised, once the broker has forgotten the producer. |
| 23. Kafka's controller is restored, or a service forbids fsync. | open | Listed, and in [the reference](../../docs/reference/outside-kafka.md#managed-services). |
| 24. A key without a time runs again after its window, and a plain producer repeats a batch. | not a bug; open | The first is not promised, and the second is listed. |
| 25. An export's CSV file is not verified alone. | open | Listed. |
| 27. Lost keys make replicas disagree. | fixed in part | `they_agree_on_an_older_request_that_is_taken_up_again`. The loss of both copies of two files is listed. |
| 35. A lost file of results needs a backup. | fixed | `a_retry_gets_its_answer_though_a_file_was_lost_while_the_ledger_was_down` |
| 44. A row that comes during an activation stops the nodes. | open | Listed. |
| 47. A check of links adds a batch before a halt. | fixed | `a_node_with_idle_clients_begins_no_epoch_before_a_lane_that_resumed_is_checked` |
| 48. Damaged spilled outcomes pass for a divergence. | fixed | `a_part_is_checked_again_when_its_turn_comes` |
| 57. A reader moves any group's offsets. | fixed | `a_reader_moves_no_offsets_from_outside_a_group_and_joins_only_listed_groups` |
| 62. Deleted rows linger, and an idle ledger deletes no old records. | not a bug; fixed | SECURITY.md says the first. `an_idle_ledger_deletes_its_old_records_and_then_comes_to_rest` |
| 65. A byte-order mark makes an event `malformed`. | fixed | `a_byte_order_mark_that_a_codec_refuses_is_named`, and JSON streams drop it. |
| 66, 87. A paused follower writes after the fence. | open | Listed. |
| 67. Right times are refused after a clock was ahead. | open | Listed. |
| 68. One wrong clock of two refuses right times. | fixed | `a_node_that_sides_with_one_of_two_clocks_sends_the_others_clients_elsewhere` |
| 75. Requests end as unknown when epochs first become slow. | open | Listed. |
| 76. A backup gets gaps, and two moments cannot be restored. | fixed in part | The two moments are below. The 15 s were only read as fixed, and the 12 hours are a documented limit. |
| 77. `lost-events` lacks offsets, and lists refused batches. | fixed | `the_lost_events_of_native_topics_are_those_that_the_ledger_took` |
| 78. Added partitions of an output stay empty in silence. | fixed | `partitions_that_are_added_to_an_output_raise_an_alert` |
| 89, 103. An exported epoch had no marker. | not a bug | [The judge was wrong](../leads/checks.md), probably. The record is gone. |
| 92. A backup had an epoch without a receipt. | fixed | `a_follower_gives_up_no_receipt_because_its_reader_is_silent` |
| 83, 94, 99, 100. Old runs that were never judged or explained: a stalled producer, a wrong alert, vanished rows and a missing result, and the top rate on 12 shards. | not checked | None was repeated. |
| 111, 112. Fixes without a test. | fixed in part | [Most have one now](../leads/checks.md#fixes-without-a-test). The rest are below. |

## The leads that were not begun

| [lead](../leads) | verdict | where |
| --- | --- | --- |
| `zones replace` probes stale addresses. | not checked | It probes the HTTP addresses that the ledger has recorded. Nobody has tried a process that had moved. |
| A restart resets the count for `posted_backlog_events`. | open | Now listed. A test relies on it. |
| A lost index segment stops the retention. | open | Now listed, from reading. |
| An idle ledger deletes no old records. | fixed | Item 62. |
| An older copy under a running follower renews the lease. | fixed | `an_older_copy_that_is_mounted_under_a_running_follower_renews_no_lease` |
| Two moments cannot be restored. | fixed | `the_moments_after_accepted_changes_are_restored_and_checked`, `the_moment_before_an_index_is_restored_while_it_is_built` |
| A sink of the old build exits at an activation. | not a bug | The guide has the step, and an alert shows an ended sink. |
| Starting over overrides three settings of the new file. | not a bug | The changelog says so. |
| Slow first epochs; a row during an activation; a new shard without log servers; unequal memory; the index of kept messages; results from before a restart; librdkafka's racks, and its crash. | open | Each is listed. |
| An old count may hold timers; two voters log no reason. | open | Now listed, from reading. |
| A feed on millions of expiring rows stalls the ledger. | open | Listed for a resize or an activation. No run had that size. |
| A slow link between brokers is not named; a registry's several contexts. | not a bug | Both would be features. |
| **A simulated request without a time ran twice after a leap of the uptime.** | not checked | Its age is still unknown, and that mode now sends times. |
| **Samples hold impossible rows, and chains of `get_many` keep guessed rows.** | not checked | No sample comes from a scout, by its entry. The simulators' look-ups equal the serial run, but nothing aims at those chains. |
| A later slice's spilled body is checked; restores that began again, at 400 GB. | not checked | Neither has a test. |
| Consumers with timeouts of 400 ms starve each other; a stall of 26 s with 256 tables. | not checked | Each was seen once. |
| Tests fail on a starved machine; two judges accept too much. | not checked | These concern only the checks. |

## Two races in the tests

The full check of d362ce4d failed in two tests, both in their set-up.

- The clients' fault test probed its ports, but took no lock on them, and another test took one first. It now uses the shared locks.
- `a_stall_shows_as_lag_and_comes_with_its_cure` killed the other shard's only node 0.3 s after the start. In one of eight repeats too, the first node then began no epoch, so `status` named the dead node, but no
  payload. By the code, it had not yet asked every shard for the time. It ran all events once the other node was back. The test now gets one result before the kill, and passed 20 runs of 20.
