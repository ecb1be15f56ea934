# Following the documents

Each section is a review that followed some documents word for word, and then made the mistakes of a tired operator.

## The order log, reconfigurations and Kubernetes

**How it was checked.** From the documents alone, on real processes, with events posted with and without keys, and afterwards a read of every acknowledged one.
About forty runs followed the runbooks of `docs/concepts/order-log.md`, `docs/concepts/reconfiguration.md` and `docs/tutorials/local-cluster.md`: with one lane and eight, groups of one, three and five,
more servers than a group, full disks, wrong clocks, two runbooks at once, commands killed half way, and stale files. The Kubernetes file ran with its own names, TLS and tokens,
and every disk was replaced in turn by the probes while its name still led nowhere. Followed exactly, no runbook lost an event. One slip did, and three answers misled.

| what was found | how it got past the tests | the fix | what catches it |
| --- | --- | --- | --- |
| Two newer disks were put back, and the restored third was not emptied. Its log had the later term, so Raft cut both true copies short, and acknowledged events were gone for good. | Only a copy that had *run on* knew what it had committed. The one test of setting aside never restarted the loser. | A copy notes once a second how far it is committed. A leader or a founder that lacks that entry has the copy set aside, and the runbook says how to take it back. | `a_newer_disk_that_is_put_back_beside_restored_ones_is_set_aside_and_not_overwritten` |
| `order-log apply` returned while a successor with its predecessor's name was still empty. The runbook goes on to the next server then. | It compared the voters' names, and the tests' logs are copied in milliseconds. | It waits until the copy of each listed server that answers has a vote. | `a_change_of_servers_is_not_done_while_a_successor_of_the_same_name_is_empty` |
| With the file from before a resize, `status` called a shard's only node safe to restart, and left out dead nodes. | Old files were tested only for log servers. | `status`, `skip-input` and `results release` take the nodes from the checkpoint store. | `status_with_an_old_file_goes_by_the_ledgers_own_layout` |
| With an old file, `recover --without` also removed a healthy server, and took five copies down to three. | It applies the file if every listed server runs, and the tests' files were current. | It applies no file that lacks a server which was not named. | `going_on_without_a_server_removes_no_other_though_the_file_is_old` |

The documents now also say how to bring back a shard whose machines are all gone, and in which order to scale a StatefulSet down. A log server gives each reason
for waiting once, and no longer for every lane.

**Options for the first.** Setting aside every copy whose tail is cut would make each ordinary failover cost a disk. Giving the note to Raft, or to raft-log's own
`commit`, would have them trust it: Raft would skip the comparison of those entries, and raft-log would refuse the cut that installing a snapshot can need. So the note lies beside the
snapshot, where only reports read it. It costs at most one fsync a second for each lane, and misses a copy that is ahead by less than its last second.

**Left as it is.** A machine with a wrong clock, a node and one of only two remaining log servers makes that one node refuse right times, since two clocks cannot outvote one.
`recover --without` takes 10 to 20 s if the lost server hangs instead of refusing connections.

## Writing applications

**How it was checked.** From the tutorial and the API's comments alone, with small applications that make about ninety honest mistakes in keys, rows, purity,
limits and versions. They ran in `Harness`, and those that concern the engine also embedded and on two shards of two replicas. `docs/how-to/poison-events.md` was followed for
hangs and crashes in `declare` and `apply`, while clients retried with keys: all 215 acknowledged requests had run once. Keys from a `HashMap`, a `HashSet`, a `Cell`,
a `Mutex` or a lazy static reached the right row or were rejected. These did not:

| what was found | how it got past the tests | the fix |
| --- | --- | --- |
| Adding `placed_by` to a table hid 39 of 40 balances, with or without a new version. The tutorial said that it affects only speed. | Another page listed it as something that `build` cannot see. | The fingerprint and `upgrades` compare where 256 made-up keys go (`85be82b`). |
| A variant that was inserted into an enum, or another width of integer, was accepted, though old rows would mean something else. | The same. | A column knows its width and its variants. |
| With a `#[serde(skip)]` variant, a row that was put as `Frozen` read back as `Closed`. Other attributes, and a value that failed its own validation, stored rows that could not be read. | Only `skip_serializing_if` had been thought of. | Each key and row is read back before it is stored. |
| A struct key whose columns were named in another order than its fields had them swapped in reads and exports. | No test named them so. | `build` refuses it. |
| A read of a key whose placement panics broke the connection. | Only events were tested with one. | It is an error like any bad key. |

`crates/api/tests/mistakes.rs` catches these. Reading back costs Tallyway 0.22 µs an event, of a node's 11 to 21. A check of made-up rows in `build` would cost nothing,
but it sees nothing behind a type that validates. The wrong guess was that comparing bytes was the cost: a quicker comparison gained nothing.

**Memory.** Some twenty-five kinds of burst ran with `memory_mib = 512`, also while Kafka, the checkpoint store or a replica was paused. The same 20,660 events, with rows on
both sides of the 64 MiB limit, gave the same results with 512 and 6,000, and on replicas with 512 and 3,000, of which the small ones were killed midway. Two bursts broke the bound:

| what was found | how it got past the tests | the fix |
| --- | --- | --- |
| 8,000 idle connections, each after a body of 200 KB, took a node to 1,103 MiB. | Requests had a share of the memory, and connections' buffers had none. | Smaller buffers, and connections in proportion to the memory (`adb6088`). `idle_connections_take_the_ledger_no_more_than_a_quarter_past_its_memory` catches it. |
| Events that wrote to 250 tables took it to 900. | No test has more than a few tables. | RocksDB frees to the C library's allocator, which is now trimmed too: that gave 678, and took a mixed burst from 632 to 558. The rest is each table's slots and files, so the least memory grows with the tables. Only that refusal has a test. |

**What remains.** `Harness` misses a clock that is read in seconds or milliseconds. An embedded ledger replays an impure event, or changed logic under the same version, to
another result without a word. A placement can be edited unnoticed if no made-up key shows it. The documents now say all three.

## Kafka and data

**Tried,** from the documents alone, with posted and produced events running and a record of each that was acknowledged:

- Each kind of topic was deleted or recreated while the nodes ran, were down, or were being resized; twice; with fewer or more partitions; and all at once.
  `topics replace` was killed, raced and repeated, also with old records read but not yet ordered.
- "Starting over" ran with Kafka alive, paused and gone for good, without Kafka, and with a transaction open.
- Sources had aborted and fenced transactions, deleted records, and compaction before and after the ledger's start.
- `init`s raced, and exports were damaged in eighteen ways.

Nothing was lost where the steps were followed. Mistakes found these:

| found | how it got past the tests | the fix, and its test |
| --- | --- | --- |
| **An export lacked 50 of 100 acknowledged events, without the flag.** Its ledger was stopped, and another answered at the same address, as two embedded ledgers do by default. | The command checked only that its store had reached the epoch which the node named. The test's stranger named a later epoch, and never an earlier one. | The checkpoint must also be newer than any from before the request. `another_ledger_at_a_stopped_ledgers_address_cannot_vouch_for_its_export` |
| **All 441 events of a source ran twice.** `topics replace` was given a file with another cluster's `brokers`, and switched the ledger to a topic there. The nodes then called their own topic recreated, and the command that they advised read it from offset 0. | No test had a second Kafka cluster. | A node must report the topic as lost, and a topic that the ledger has had before is refused. `a_detour_through_other_brokers_runs_no_source_twice` |
| An unsafe topic setting stopped an export's replay, whose error then advised `--accept-missing-events`. | Kafka was either in order or down. | The replay goes on without Kafka. `topics_on_which_no_node_would_start_keep_no_event_out_of_an_export` |
| That advice also came first when a log server merely had not been started. | Tests look for the flag, and not for its place. | The error and the runbook name the cure first. |
| `verify` reported a broken contract on a ledger whose source had been replaced. | It was never run on one. | It first warns that it cannot judge such a ledger. |
| Starting over drops the events that are posted after step 2, if a node was missed in step 1 or is restarted. | The test follows the runbook. | Only in part: the export says that a node runs, and the runbook says what to look for. |

The last cannot be refused by `init`, which knows only the export. To prevent it, the export would have to end the old ledger for good, and a backup must not do that.

Going back to a former topic could have resumed it where the ledger left it (reasoned). That needs every former topic's positions in every checkpoint, for a mistake that the first check now prevents.

## Slow brokers

**Tried,** from the documents alone, on `local up` with four overloaded cores. librdkafka sent 80 events/s to all partitions, others were posted, and Kafka's settings were compared before and after:

- A broker was frozen in a duty cycle, or had its fsyncs delayed, on shared and on dedicated brokers.
- While one was sidelined, it was killed; a peer was killed, paused or wiped; everything was restarted; partitions were added; and an operator began a throttle.
- The commands were killed midway and raced, with the nodes and the checkpoint store down. A second ledger shared the brokers.

Each of 60,773 acknowledged events had one result, `verify` passed, and `kafka restore` left only the empty lists that the documents mention. These were wrong:

| found | how it got past the tests | the fix, and its test |
| --- | --- | --- |
| **The nodes ended a sideline because of "a throttle of its own", which was ours.** While a broker takes in a change, it describes the rate without its source: 101 of 935 reads did in a loop of changes. | Few reads fall into that moment. | The value's `00` counts wherever it comes from. `a_rate_of_ours_is_not_taken_for_an_operators_while_it_comes_or_goes` |
| **`kafka sideline` failed five times of five,** as a healthy peer dropped out of sync for a moment, mostly just after the command's own elections. | The tests' brokers wait 2 s for a follower, and `local up`'s 200 ms. | The command waits up to 5 s for a missing copy. `a_copy_that_is_missing_only_for_a_moment_does_not_fail_the_command` |
| **A healthy broker was sidelined** for 15 ms. It had taken over from a wiped peer, and was refilling it. | Only the restarted broker had wider margins. | Its partners have them too. `the_brokers_that_stand_in_for_a_restarted_one_are_not_named_for_that_work` |
| A dead broker could be sidelined, and `status` then said that it lagged by 0 MiB. | The test of a missing copy named another broker. | The command refuses, and the alert says that a sidelined broker is down. |

**What remains.** A peer that drops out for a moment still ends a sideline that stands, since a partition with one replica in sync takes no writes. So on brokers that are all overloaded, none lasts.
The loser of two racing commands can keep a changed order of replicas until the winner is restored.
