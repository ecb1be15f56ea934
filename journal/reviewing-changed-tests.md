# Reviewing the tests that changed with the quorum order log

Closing the holes at the ledger's edges, and moving the order log out of Kafka, changed or removed 48 of the 388 tests at 1909e44, and
parts of the simulator, `chaos`, `verify` and the independent check. The rule is that a fault test may change only if its code is gone, or if it
expected a stop that is no longer wanted, and that its replacement is as strict about lost and doubled results. A separate review
of the diffs covered them all, up to 1768a1e, and then those that followed up to 7e27b91. Later renamings were compared by the tests' names only.

**Strictness had been lost in three places, none of them in a test's own body.** Each time the code around a test had changed what the test meant.

| test | change | verdict |
| --- | --- | --- |
| `verify`, and the check in `chaos` | They skipped every record without the ledger's header as foreign, even if nobody else wrote. `chaos` then also let that partition's results move to other offsets. | **Weaker:** a result that the ledger doubled outside a sealed batch would have passed. Restored in 91bdf67: it takes `--skip-foreign-records`, or the fault `foreign-writer`. |
| `verify_passes_over_aborted_input_and_catches_a_result_too_many` | It failed because of that, and 77d9bd8 made it expect the extra record to pass. | **The test was right.** Reverted in 5760d66, and it passes. |
| `power-loss` and `kafka-power-loss` in `chaos` | The results of posted events moved to `.posted` topics, whose tails these faults left whole. | **Weaker.** Restored in 91bdf67. |
| `every_promise_holds_through_faults_when_every_epoch_is_treated_as_large` | None, but its `cut-kafka` no longer cuts off the order log. | **Weaker.** 91bdf67 adds a second test, with `cut-log`, `kill-log` and `pause-log`. |
| `every_promise_holds_through_faults_of_nodes_disks_links_brokers_and_power` | It passes `--unsynced-sources`, and checks that keys were repeated and reused. | As strict: that was the default. Its broker fault no longer strikes the order log, which `..._of_log_servers` does. |
| `chaos`: clients and faults | Odd batches, wrong clocks, hedged requests, interrupted `init` and exports, and log servers were added. A result without an id must be charged to an unreadable record. | Stricter. No limit changed. |
| the four tests of `kafka_log/order.rs` | Deleted with the Kafka order log. | Replaced by `records_of_every_size_come_back_in_order_also_from_disk`, `trimming_frees_space_...`, `a_power_loss_of_every_server_...` and `an_old_or_empty_disk_...`. That a running node stops when the log loses records had no test until 09c31eb. |
| the four tests of `kafka_log/submit.rs` and `lost_answer.rs` | Deleted, as posted events no longer enter a source. | Replaced by `hedged_requests_run_once_...`, and by `chaos` and the simulator, which count the runs of every request, with a key or without. |
| `a_strangers_record_stops_the_node_...`, `the_setting_that_the_error_names_...`, `a_raised_producer_epoch_stops_the_node` | They expected stops, and became `results/strangers.rs`. | Stricter. Two of the three never read the partition back. The new ones all do, and one's writer never pauses. |
| `a_publisher_that_wakes_after_the_broker_forgot_...`, and `assert_holds` | A hold replaces the stop. Offsets are free only in a partition that the test disturbs. | As strict: every result must be there once, in order, with none after it. |
| `a_result_at_the_wrong_offset_stops_the_node`, `refusals_that_no_race_explains_stop_the_node` | They became a step over foreign records, and a hold. | Allowed. The publisher's other changed stories only follow new types. |
| `deleted_unread_input_stops_the_node_...`, `deleted_input_does_not_stop_a_replica_...` | A hold and an alert replace the stop. | Stricter: the skip must be exact, and outlast a restart. |
| `kafka_log/topics.rs`, `init_leaves_no_half_made_ledger_...`, `a_stall_shows_as_lag_...`, `write_back.rs`, two tests of placement | The order log's topic is gone, and sources are fsynced and unlimited by default. | Removed code, or the new default. |
| `an_export_plans_again_when_a_merge_replaces_its_layers` | It blocks the export on another file. | As strict: the export still reads that file after it has planned. |
| `any_node_takes_an_event_...`, `every_route_...`, the other tests of sources, and those with more ports | They follow new routes, topics and types. | As strict. |
| simulator: invariants | A publisher's stop became a hold, which needs an impostor or a deletion. A posted event needs a result only if it was ordered, but its client retries a keyed one until it is answered. | As strict. Every result must still be published, and each appended batch is compared with the history. |
| simulator: scenarios | Seeds also draw tiny limits, posted requests and other writers, so each runs differently. | As sensitive: at 16b1a72 it caught all 21 bugs that were planted at 1909e44, 17 of them by seed 5, and the last at seed 669. |
| planted bugs | Seven patches followed the code. | The same bugs. An eighth, `a-batch-need-not-follow-the-last`, no longer applied at 1768a1e, and has been mended. |
| simulator: `Expired` (e76171e) | Only a passed window excuses it. | Stricter. |
| simulator: `Progress` (d668ce9) | Each answered piece of a long request counts as progress. | Accepted. It is more patient with one long request, but every line must still be answered. |
| simulator: a row saved twice (83224ca) | Tables that are held in memory may log a row several times. | Accepted. The part's final content is still compared between replicas, and with the serial run. |
| independent check | A steady foreign writer replaces one record and a stop. Results may move only in the partition that the check itself wrote to. | As strict. But it did not know `.posted` topics or log servers, so it could not pass at 1768a1e. |

## A second review, up to 28a144e

A second review, again from the diffs, covered what the first had left out, the changes that the first had made, and every change to an existing
test, invariant or planted bug from 7e27b91 to 28a144e. **No test had lost strictness, but the independent check no longer reached all of the engine.**

| test | change | verdict |
| --- | --- | --- |
| independent check | None. But it gives nodes two cores, and its 46 accounts make one group of an epoch and fit in any memory. | **Blind to the new paths:** it ran no strands and no helper threads, and never took a table of accounts out of memory. `--crowd` and `less-memory` now do, and each [caught a planted bug](runs/fault-runs.md#with-resident-tables-and-shared-epochs). The usual load and its checks are as they were. |
| `verify`, `chaos` and `cluster::foreign` (91bdf67) | The first review's restorations. | Stricter. The test that now passes `--skip-foreign-records` also shows that `verify` fails without it. With a foreign writer, unsealed records are still skipped in every partition. |
| `verify_passes_over_aborted_input_...` (5760d66) | A revert. | The file is as it was before 77d9bd8. The comment that this commit took from `wait_for_alert` claimed a check that the function does not make. |
| simulator: `Progress` (d180f30) | A replay counts as progress. | Accepted. It counts only up to an epoch that is fixed at the last real step, so a ledger that runs empty epochs for ever still fails. |
| simulator: the rest check (d180f30) | Every hold must end first. | As strict. The check itself is unchanged, and a hold that never ends now fails too. |
| simulator: releases (9f62dd4), and `a_count_that_cannot_be_proven_...` | They build a release as the command does. | As strict. No check changed, and two new tests give the broker the old sequence on purpose. |
| simulator: `hides_lanes` | A posted event may be published by any lane of its stream. | Only the simulator of real nodes sets it, whose clients cannot know their lane. The count of all results still catches a repeat in another lane. |
| planted bugs of the simulator | Six patches followed the code, and resident tables take traffic from the paths that they break. | The same bugs, and as sensitive: all 48 planted bugs were caught, the last at seed 328. 38 were planted at be23215, and the rest at 28a144e. |
| `the_busiest_nodes_messages_per_epoch_...` (7297cfe) | It compares means, after its medians had failed. | Accepted. It has no faults, its bounds and seed are the same, and it had failed because a count fell. It does pass a run that the medians failed, with little room: 1.44 against 1.5. Its author's planted regression gives 1.85, which the reviewer did not repeat. |
| `a_ledger_owns_the_sources_of_its_interrupted_init_...` | It deletes the results topic before the second `init`. | As strict about sources. A new test shows that `init` is refused otherwise. |
| simulator of real nodes: three corrections after failures | Results are not checked under a deliberate flaw. No log server is lost before the log exists. Forged batches are backdated. | Accepted. The first is as in the other simulator, and the documents already made both other assumptions. The seed that led to the third did lose a result, to a forger within one round trip, which is [not promised](../docs/concepts/guarantees.md). |
| simulator of real nodes: more faults | Limits on file size, large rows, and damage after a restore. | Stricter. "File too large" excuses a stop only where "No space left" did. |
| simulator of real nodes: planted bugs (cafe6f1) | Three that it missed were deleted. | They are now named as [blind spots](../tools/cluster-simulator/README.md). Other tests cover the paths of two. **None is known to catch the third,** a post that is refused after it was handed to the next replica. |
| the tests of the state store, poison, roles and heavy loads | Helpers became public, cases were added, and a consumer no longer commits. | As strict. No assertion or limit changed. |

`chaos`'s two tests that treat every epoch as large do not reach strands or helper threads either, as no setting lowers those thresholds. The simulator does lower them.

## The tests that the guarantees cite

All exist, and show what is claimed of them, with these exceptions.

- `a_batch_is_read_only_once_two_brokers_hold_it_...` was still cited after its deletion. The page now cites the log servers' tests.
- Three tests of durability and corruption use the embedded ledger only, and the quarter of a second is simulated time. The page now says so.
- `overload_on_slow_disks_...` shows bounded memory and no election, but does not read the log back. The two tests beside it do.
- `a_producer_cannot_make_an_http_client_...` learns its ticket from a source record, and nodes no longer write one. So it guards against that design's return,
  and not against every forgery.

## Bringing the independent check up to date

Its new checks were written from the documents, before their author read any code. `doctor.py` forges 56 faults in a real record, and each is caught.
It now holds a copy with an `Idempotency-Time` to the window in both directions. [The runs](runs/fault-runs.md) found one broken promise: a gateway that
woke from a pause called new requests expired. The simulator had excused exactly that, and a review found it at the same time (e76171e).

A wrong guess: when librdkafka 2.16 crashed the recorder, we pinned 2.4, which lacks the faulty code. Its consumer then stuck while it validated
a leader's epoch, and failed a run. The live consumers now run in child processes, which are replaced if they crash. Those that read the topics back
in the end do not, so that crash can still cost a record, as it did in seed 8111. They are now closed as soon as they are done.

The second review's own additions to the independent check (`--crowd`, restarts with less memory, and damaged exports) were reviewed in turn.
Without `--crowd` the checks are as they were. With it, a read of the crowd is not summed for money, as it is only a sample, and snapshots still are.

## A third review, from 9f36eb2 to 6ca04bf

This one covered the work on readiness, lost topics, witnesses and memory, and the deletion of version 0.1. It was made from the diffs of every existing test,
harness, judge and planted bug, apart from the writing of any of them. Where a diff left a doubt, a bug was planted and the test was run.

**The largest loss was again in a harness: after an operator's work, `chaos` cut links that carried nothing.** A process calls directly any node or log server
that the ledger tells it of. The node that created the lanes also gives up its relays' addresses at the first `order-log apply`, and a restart does not bring them back.
A plain `chaos` puts operations among its rounds, so its later splits and cuts spared those connections, and passed. It could have restarted the processes after
each operation, but then no fault would meet a process whose file is old. So it restarts them, with new relays, only before the next fault of links (564dcdd).
Each such fault now looks at the processes' sockets, and fails the trial if it finds one that it cannot break. Without the restart it said `node-0-0 calls log-4 directly`.

| test | change | verdict |
| --- | --- | --- |
| `chaos`: schedules | Operations fall among the rounds. | A seed draws the same rounds, and with `--faults` the same trial. Without it, the same faults meet a cluster that operations have changed. |
| `chaos`: what `topics replace` gave up | The check excuses the results that the command names. | **Too trusting:** a command that gave up everything would have passed. Since 654a919 it may give up nothing in a trial's first 12 minutes, for which results are kept. Later the check still takes its word. |
| `chaos`: other excuses | Skipped records, moved results, and requests from a wrong clock. | Accepted. Each needs its operation, and covers only the named offsets, partition or requests. A skipped record must have no result, and a misdated request still runs at most once. |
| independent check: the judge | None. | Still independent. The stage tells it only of processes and errors, and it takes no operation that gives anything up. |
| independent check: faults | The stage of `chaos` brings them about. | No step was lost, a seed keeps their order, and each still strikes the same kind of victim in the same way. A stop by SIGTERM must now be clean, and an unasked stop is noticed at every order. |
| independent check: `stop-node`, `stop-log` | They waited for the stage's 120 s, and not 60 s. | **Weaker.** Restored in 6ca04bf. |
| independent check: mending | The stage mends, and no longer `local up`. | **Weaker for `local up`,** which no longer met killed or paused processes under load. `--local` now has three such steps. The stage also waits for brokers' replicas after each step, so no step meets a broker that is catching up; rounds of `chaos` do. |
| independent check: `resize` | It draws ten nodes at most. | Accepted. `--local` still draws up to fifteen. |
| `allow_exceeding_memory` | Tests with 64 or 256 MiB set it. | As strict. It only skips the refusal at the start, so their budgets and limits are what they were. The embedded poison tests went from 256 to 512 MiB, and assert nothing about memory. |
| `--accept-missing-events` | It replaces `--last-checkpoint` where a ledger has run. | As strict: it is the same export. Other exports of `chaos` may now replay the order log while all nodes are down, and are judged like any. |
| checks/upgrade, `older_files.rs`, and three tests of old batches, topics and settings | Deleted with version 0.1. | Their code is gone. But only the state store's refusal of an old format had a test. `a_ledger_in_an_older_format_is_refused_and_left_as_it_is` adds the ledger's. |
| `a_recreated_topic_is_never_read` | A node starts with an alert, where it was refused. | **Weaker:** it looked at that node's input as soon as it had asked for it. It now waits as long as the running node takes to notice. |
| the tests of a deleted topic, of compacted offsets, and of an export without `snapshot.json` | A hold replaces a stop or a skip, and a refusal is told by another file. | As strict or stricter. |
| `a_key_that_is_a_field_is_encoded_once`, and three tests of the order of keys | Deleted with that shortcut, or sorted. | Accepted. `key_order.rs` holds the new order. |
| `dead_and_paused_nodes_do_not_hold_up_a_snapshot` | It moved from stand-ins to real nodes. | Stricter: it also counts the rows. |
| both simulators | Flushes, wrong clocks, a jammed state store and liveness modes. | No patience changed. The new excuses hold only for a misdated request, or a machine that the liveness mode loses for good. |

**Planted bugs.** The patches that followed the code plant the same bugs, and name as many seeds as before. Seeds now run differently, so 19 were run again: the eight
of real nodes that had not been seen to fail since, and the eleven of the engine that had changed or were caught last. All were caught, but some much later than before.
Another writer's batch that counts as published takes seed 379 (243 before), an unsealed label seed 177 (29), and a stale resident table seed 936 of 2,000 (83).
**The 200 seeds of real nodes that the tests run would miss the first, as they did before.** The order log's planted bugs were only read.

**New tests that had never failed.** Each was run with a bug of its own kind, and failed.

| tests | planted bugs |
| --- | --- |
| seven of `witnesses.rs` | A node ignores its own notes, or their checksums. The checkpoint store is not believed. A result is judged only by its epoch, or only by its own lane. A running node does not check a new timeline. An export ignores the nodes' notes. |
| six of `lost_topics.rs` | A lost topic counts toward the backlog. A replaced source is not recorded as such. A new topic begins one result late, ignores a stray batch, or gets no replicas. An export does not replay. |
| a gap on a real cluster | Every gap is passed, or every gap after one skip. |
| a batch too large to fetch | Its error is not recognised, or its partition is not fetched apart. |

One try passed: `a_topic_that_is_recreated_under_load_gets_every_result_once`, with stray batches ignored. Whether a write is under way there is left to chance.
The test that writes such a batch by hand did catch it.

## The changes after 6ca04bf

A last review, from the diffs alone, found three faults, which 963b9e1 mends. `verify` had again been allowed to do without `.posted` topics, for the sake of a
stand-in ledger in the tests, which now creates them. `embedded.py` exported a killed ledger before restarting it, and so spared `serve` that recovery in four rounds; it now
exports a copy. And `edges.py` would have crashed before its last two checks. The changes to `bench` (33006b8), `machines.py` (c80342f) and the relays of `chaos` (2a745a1) are as strict as before.

One excuse is wider than it was: after the fault `full-disk`, the independent check now lets that process exit once with status 1, however much later, as `chaos` always has.

## The changes after 9faa10f: images, saved filters and sidelining

A separate review compared every test, simulator and fault that changed up to ac65455. **Four tests had become weaker, and are mended.**

| test | change | verdict |
| --- | --- | --- |
| `a_change_made_while_its_slot_is_being_scanned_is_not_lost` | Its slot shrank from 600,000 rows to 160,000, as a larger one is no longer loaded. | **Weaker:** with the scan planted outside the slot's lock, it failed in 2 runs of 5. It now changes rows for as long as the scan lasts, and failed in 10 of 10 (c59283a). |
| `a_fetch_that_races_with_an_overlays_changes_…` | It became `a_fetch_that_races_with_tables_being_written_out_…`. | **Weaker:** 36 checkpoints and 3 moves out, where there were 200 and about 16. Now 216 and 18 (c59283a). |
| `no_damage_to_the_manifest_uncovers_older_rows` | Its successor cuts the manifest only before the label, where the seal refuses it. | **Weaker:** it no longer stood for a crash in the middle of a move. `a_crash_at_any_step_of_leaving_rocksdb_…` does, and fails if a table is written over its old rows (c59283a). |
| `a_sidelined_broker_keeps_its_data_and_is_fed_…` | Its burst went from 24 to 20 MiB in b78be73, with no reason given. | **Weaker.** It is 24 again, and passes. |
| the rest of `overlay.rs` | Deleted with overlays. | Replaced by `images.rs` and `resident.rs`: restarts, flipped bits, tables that no longer fit, and random mixes of moves, which now pass through real restores. The test of the format only moved. |
| `resident.rs`, `hot_slot.rs`, and the runtime's test of tables that come back | A stand-in engine holds the rows, as none may be dropped. | As strict. A table can no longer come back without its rows, so that test and the cache's test of the same moment are gone. `hot_slot` keeps its sizes and its bound, and also writes its table out. |
| two tests of which table stays whole | Their sizes follow the new shares of memory. | As strict: the same assertions. |
| `a_resident_table_leaves_rocksdb_…` | It failed once on two cores. | The test was wrong: its first fetch can come after the table is written out, and then warms the cache. It now adds up the misses of both fetches. |
| tests of RocksDB's faults on real nodes | None. | They still reach RocksDB: each waits for the error, or for the folder that is set aside. The faults that garble a disk pick among all files, so they strike images and filters too. |
| `large_deltas_are_merged_after_…`, and two stories of the publisher | They follow new constants: 128 checkpoints, and 100 ms. | As strict. |
| `a_broker_with_a_slow_disk_loses_the_lead_…`, and `chaos` | They set `dedicated = true`. | As strict: leaders used to move without it. The unit test of the old rule went with the rule, and `a_leader_so_slow_that_it_drops_its_followers_…` has its hardest case. |
| `chaos`: schedules and waits | New faults. | A list of old faults gives the same rounds and victims for a seed. A broker is excused from being in sync only while a new fault holds it. |
| stock clients while brokers fail | Their requests time out after 500 ms, and not 150 or 200. | Accepted, as they test the settings that we ship. The pause still lasts 3 s, so requests still time out and are sent again, but about a third as often. |
| both simulators | `offer_from_bytes` is 5, and not 40. Tables are offered, squeezed and refused, and high watermarks stand still. | As strict: the 5 counts eightfold in small epochs. No patience or excuse changed. The engine's test now demands that some batch was stuck. |
| two planted bugs | Deleted: a stale table, and generations that go during a move. | Their code is gone, and three new ones take their place. |

Seeds run differently now, so all 51 planted bugs of the engine's simulation were run again at 142476f. All were caught, the latest by seed 705, and the next by seed 201.
Of those of real nodes, only `a-table-is-written-over-its-old-rows` was run again, against the tests of images. The others were only read.

**What reading the new storage found.** Both faults have a test that failed first.

- **A resident table could lose all its rows** (cf79f43). Several threads store one table's share of a checkpoint. One could end RocksDB's part in the table while another still wrote
  to RocksDB. If the engine then gave the table back for want of memory, that thread dropped its slots, which were by then the only copy. It takes a table with 256 times as many rows
  as a share of 12 MiB, which no simulation has. Now only a move drops slots, and a move waits for every change.
- **`POST /v1/bases` waited for a running merge,** which is now spread over 110 checkpoints, or 18 minutes. That merge now hurries (0e5434d).

## The changes after 8287bdd: executors in place of strands, admission, and lost disks

A separate review compared every test, simulator and planted bug that changed up to 594cfbb. **Two tests had become weaker, and are mended.** No limit, patience or seed was loosened, and no test was deleted.

| test | change | verdict |
| --- | --- | --- |
| `hangs_on_two_threads_of_one_epoch_…` | Its node got 1,024 MiB, as one of 512 now runs its executors in turn. | **Weaker:** nothing showed that a small node gets past two hangs in one epoch. `hangs_in_two_executors_that_take_turns_…` has the same events at 512 MiB. Both are named and rejected, one after the other. |
| the test of `bench --posted` in `cluster/posted.rs` | None, but `bench` now hedges only a fifth of its batches, after the first hundred. | **Weaker:** fewer copies raced while a node was killed. It now gives `--no-budget`, which hedges every batch after 1 ms, and so more than before. |
| `Rig::finish` of the tests of sidelining | No event may be repeated, and the producer has one request in flight. | Stricter in what it demands. The load is gentler, but is the one that the documents advise, and the independent check keeps a producer with five in flight. |
| `an_unknown_broker_or_a_triple_that_lacks_a_copy_…` | It holds Kafka's due elections first. | As strict: the same assertions. An election that the refused command caused would still fail it. |
| the tests of sidelining in `check.sh` | They have the machine to themselves. | Accepted, but it is a gentler setting: they no longer meet brokers that starve for CPU. Such brokers are fenced again and again, and sidelining is then rightly refused; see [the fault runs](runs/fault-runs.md). |
| the end of a simulation of real nodes | It waits until no client listens before it takes the last checkpoint. | As strict: the judge is unchanged. The wait is bounded by the clients' own timeout, and a quarter of the runs now post one late event on purpose. |
| `declared` in `key_order.rs` | It compares the packed keys, and not their digest. | Stricter. |
| the executor's checks of a second declaration | Deleted, with that declaration. | No test went with them. The plan and the executor now take their keys from one declaration, and a key that is not in it is still `undeclared_access`. |
| the engine's simulation | It demands executors side by side, also in slices, where it demanded strands. | As strict for the results. Executors are part of the layout, so there is no setting left in which replicas could differ, as they did in their strands. |
| what tested speculation | Its setting, its rare path, its forgery and its two planted bugs are deleted. | As strict: its code is gone. Both tests of `chaos` that treat every epoch as large keep their faults. The simulation of real nodes draws one number fewer, so its seeds run differently. |
| tests of checkpoints | They lose the argument for pacing. | As strict. |
| five planted bugs | Deleted with strands and with loans that threads shared. | Their code is gone, and seven take their place. `readers-join-no-group` now plants a cruder bug than it did: one reader of a row ungroups all its users. |

Thirteen new or rewritten bugs of the engine's simulation were planted again by their author, and all were caught. The review planted seven of them itself, and each was caught within the first twenty seeds.
`a-size-depends-on-neighbours` only follows a renamed call, and was read but not run. Nor were the unchanged ones, though seeds run differently now.

## The changes after 5e2f004: speculation deleted, tracks, and lanes that change

Someone who wrote none of them compared every existing test, simulator and planted bug that these changed. **None is weaker.** No limit, patience or seed was loosened.

| test | change | verdict |
| --- | --- | --- |
| what tested speculation | See the table above. | The commit was read again, with the same verdict. `on_wire` now excuses one kind of message fewer. |
| `a_machine_that_sleeps_through_its_replacement_…` | It no longer demands "Lanes cannot be changed". | That refusal is gone by design. `lanes_change_under_load_…` and `chaos --change-lanes` test what replaces it. |
| the engine's simulation: where a posted result may be | In runs whose lanes change, any partition of its stream's `.posted` topic will do. | As strict in all older runs. In the new ones a second run of an event still breaks `Durable`, and one result in two partitions breaks the count in `check_all_published`. |
| its 422 | The rival must now have run. | Stricter. |
| its threads | Each process draws its tracks after its other dice. | Stricter: replicas differ in one more way, and the test demands that tracks were used. |
| the simulation of real nodes | `--change-lanes` draws dice only when it is given. | Older seeds keep their scenarios. |
| `chaos`: waiting for log servers, and their readiness | They must count in every lane that there has been, where it was 8. | The same unless lanes change. |
| `verify` | It also counts the posted results of retired lanes. | Stricter. |
| `backpressure.rs` | Its rig can have several lanes. | The older tests keep one lane, and their assertions. |
| seven planted bugs | They follow moved code. | Each plants the bug that it did. `the-order-log-is-trimmed-too-far` spares retired lanes, and nothing plants that for them. They were read, and not run again. |
| the check that `.posted` has a partition for each lane | Deleted from the nodes' start, with no test. | `init`, `topics replace` and `layout apply` each add the missing partitions, and Kafka cannot take any away. |
| the simulation of real nodes: asking for a status | It uses a new connection, and not the clients' pool, after seed 164 stalled on dead connections in that pool. | As strict: the timeout and the patience are the same, and a node that does not answer still counts as behind. Events and reads still use the pool. The cause fits the code, but the review did not repeat that seed, whose schedule the change alters. |

The restore that plans all tables at once changed no test. It was read too: each table keeps its own start and horizon, and the plan pins the oldest.

**What reading found.** Nothing in tracks. A job leaves only while another remains, and tracks give up on sums that are at least a serial run's. A row takes the same room when it is
overwritten on a track as in a serial run, so the weights agree. For lanes, reading led to [a trial that found a false alarm](runs/fault-runs.md#with-tracks-and-lanes-that-change).
These remain, and none is a wrong answer:

- `status` judges retired lanes like any other. If only such a lane lacks a majority, it says that the order log cannot take batches.
- An operator's decision takes effect when it is logged, and is forgotten if a deal drops that batch. It is then not acknowledged, and must be given again. No test has that race.
- If a lane's founder dies at once and no other lane has a leader, the new lane still looks lost until one has. If another server is gone for good by then, `order-log recover --without` may be refused for it. That was reasoned, not tried.

## Repeats of librdkafka, and keys that outlive their window

| test | change | verdict |
| --- | --- | --- |
| the sidelining tests' load, and the stand-in for a ledger in `bench`'s tests | They write with `QueuedProducer`. | The old ones were wrong, since they blamed us for librdkafka's repeats. As strict: no assertion changed, and the producer still retries through every fault. |
| `librdkafka_sends_each_event_once_in_a_producer_epoch_while_brokers_fail` | It excuses a repeat in a new producer epoch. | The old one was wrong. A loss, or a repeat within an epoch, still fails it. As first written it miscounted the load's own retries, which [is mended](bugs/librdkafka-repeats-events.md). |
| `lanes_change_under_load_and_every_key_keeps_its_first_answer` | It demands the first answer only for 120 s. | The old one demanded more than is promised. As strict within the window: the age is taken from before the first sending until after the last answer, and 40 keys must be checked at every change. |

## Unsafe topics, and transactions that are held

| test | change | verdict |
| --- | --- | --- |
| `a_starting_node_makes_the_same_checks` | The node must raise an alert and read on, where it had to exit. | The old one asserted the bug. As strict: the same fix must be named, and a wrong `topic_prefix` must still stop the node. |
| two tests of open transactions, the backlog of `cluster/restarts.rs`, and the stage of `chaos` | They run `init --fix-topics` first. | They used transactions on an unsynced `__transaction_state`, which is now held by design. No assertion, limit or load changed, and `transactions_wait_until_kafkas_log_of_them_is_fsynced` covers the case without it. |

## The order log's fixes, and three checkers

| test | change | verdict |
| --- | --- | --- |
| `kafka_is_waited_for_and_halts_a_restored_log_before_any_client_sees_it` | It demands a wait, where it demanded answers. | The old one asserted the bug. Stricter: it keeps every later assertion. |
| the simulation of real nodes, in liveness mode | Lost brokers return for one result if a lane has ever resumed. | It follows the changed guarantee 7, and still demands results without Kafka afterwards. It is a little looser than it need be, as a resumption that was checked long before counts too. |
| `overload_on_slow_disks_causes_no_election_and_takes_bounded_memory`, `a_backups_uncommitted_tail_does_not_pass_for_the_records_that_replaced_it` | Their records differ from one another. | Needed, as equal ones are now queued once. The counts and assertions are the same, and so is the overload's size. |
| `chaos --change-lanes` | It omits `--balance` on the way back to an earlier layout. | That is now refused on purpose. The change of layout and its faults are the same. |
| `chaos`: an exit over a full disk | It is excused only until 10 s after the disk has room. | Stricter. The time is taken when the exit is noticed, so a late look could blame a rare honest exit. |
| `wake-after-the-trim` | It ignores retired lanes. | The old one could never pass with them. As strict, and it now needs a report of every lane in use. |
| the independent check: who wrote a repeated record | It asks again, within its usual patience. | As strict: no answer is still an incident. |
| `a_client_whose_appends_take_longer_than_its_timeout_still_gets_on` | It appends until a record is slow. | As first written it waited for ever if the server took its order late. The assertion is the same. |

| `full_disks_make_appends_wait_until_the_log_is_trimmed` | Its load stops before the last trim. | The old one was wrong: on a starved machine the load filled the disks again after that trim, once in 42 runs. It still demands progress, room and every record. Its reviewer made this change and the one above, and a second reader accepted both. |

## Commands that refuse what is not theirs

| test | change | verdict |
| --- | --- | --- |
| `init_leaves_no_half_made_ledger_…` | An `init` with other tables must now fail. | The old one asserted the bug. Stricter: the repeat with the same tables is still tested. |
| `interrupted` | Its ledgers share one id. | As strict. It kills exports that replace each other, which only those of one ledger may now do. |
| three in `tables` | Two no longer load a folder without tables, and one names `EXPORT.txt` as a file to delete. | They relied on the bugs. As strict: a missing file is still an empty table, and the draft leaves the same files. |
| `TestLedger`, and the embedded `Site` | They leave out `--from` for an empty folder. | The same ledgers as before. A missing folder is still passed, or fails. |
| the bank's `starting_over` | It exports with `--final`. | That is the runbook now. No assertion changed. |
| `lost_topics` | The new ledger has a window of 5 s, and a copy is exported to an empty folder. | As strict. The window only shortens `init`'s wait, which has a test of its own. |
| `collected` | It writes `{}` into the pipe that holds the export up. | As strict. The export still plans before it blocks, and an empty `snapshot.json` is now refused. |
| `read_topic` | It asks again for a partition's ends while a restarted broker does not lead it yet. | As strict, with the same patience. Without that, a test that reads just after a restart could fail by chance. |

## Mended brokers

| test | change | verdict |
| --- | --- | --- |
| `no_acknowledged_event_is_lost_if_the_command_runs_before_the_empty_broker_starts` | It runs unmended brokers, and `kafka lost-disk 7` must now succeed. | Stricter than on mended ones, which would pass without the command's elections. The old refusal of a broker without partitions was the bug. The other two refusals are still asserted. |
| `the_nodes_report_the_loss_if_the_empty_broker_starts_without_the_command` | It runs unmended brokers. | As strict: it needs the loss, which mended ones no longer have. A new test asserts that they don't. |
| `up_loses_no_record_when_the_last_broker_in_sync_has_lost_its_folder` | Its last question is repeated while Kafka's error is one that passes. | Written by this reviewer. The offset must still be exactly 1. |

## Spills, replays and a damaged store

These fixes weakened no existing test. `divergence` became a folder, and its table got a `placed_by`; the simulation also compares the digests of batches. Each new test was run with its check switched off, and failed.

## After the repeated check of the promises

| test | change | verdict |
| --- | --- | --- |
| the independent check's live consumers | They assign a partition again at their own offset when Kafka says that it is out of range. | That is what the documents now ask of a consumer, whose shipped settings no longer jump. As strict: they still must see every result. |
| the independent check's `copy-ledger` and `slow-copy` | The copy has no `[kafka]` section if the ledger has none. | The old one could never pass without brokers. No assertion changed. |
| the two tests of `lost_disk.rs` that need unmended brokers, and the comparison of batch readers | They name Kafka 4.4. | That is the version on which they ran before 4.2.2 became the default. Nothing else changed. |
| the expected failure `poison_that_exits_names_no_event` | It takes the event's name from the restarted node's own alert, and not from `status`. | Its control met another bug, which now has its own expected failure: a starting node answers `poison reject` before it has read its crashes. The reviewer found that cause and asked for this change. The verdict is the same. |
| the runner of the expected failures | It was to repeat a failed set-up once. | Refused and undone, as that would have hidden the bug above. |

## The patrol, spare copies and memory bounds

These fixes only added tests. Three calls of `Patrol::step` in them gained the node's own checkpoint as an argument, and assert what they did before.

## The tests of `doctor`, of `bench` and of a slow patrol

| test | change | verdict |
| --- | --- | --- |
| `it_names_slow_brokers_and_unsafe_settings_…` | It waits until every broker knows of a deletion or a setting. | Stricter: it waits for the very value, where any change would do. At a load average of 170 its margins were wide: 153 ms against 0.8, 52 ms against 1.5, and stalls of 49% against none. |
| `SerialLedger`, in the tests of `bench` | It reads with Ledgerline's consumer. | As strict. It panicked at a failed read, which the old one ignored and which a lagging broker may cause. The reviewer had it print that and go on. Unanswered events still fail the test. |
| `a_node_that_keeps_losing_races_…` | It takes a step of the patrol, and ignores that step's error. | As strict about damage: with the fix taken out it failed 11 times in 11. A node only logs such an error, and tries again. |

## The tests that went back to Kafka 4.4

A reviewer who had made none of these changes read them, and ran the first three once on Kafka 4.2.2.

| test | change | verdict |
| --- | --- | --- |
| the two tests of `lost_disk.rs` that need unmended brokers | They name 4.4, and not 4.2. | Accepted. They ran on 4.4.0 at 61cd04c, and the move changed no assertion or limit. Both also passed on unmended 4.2.2. |
| `random_odd_batches_are_read_as_java_reads_them` | It names 4.4. | As strict as at 61cd04c, but it no longer tests the broker that we recommend, and **there it fails**. Of 2,000 batches, 4.2.2 stores 5 in formats of Zstandard from before 1.0. The ledger cannot read those, so any producer can have a partition held until an operator runs `skip-input`. Nothing else differs. That is an open bug, and not a fault of the test. |
| `poison_that_exits_names_no_event` | It took the event's name from the node's `/v1/status`. | Accepted. The fault, the waits and the verdict were the same, and the race that it avoided got a script of its own. The script has since gone, with its bug. |
| `checks/known-bugs/run.py` | A repeat of failed set-ups was added, and undone. | Accepted. The file was left exactly as it was before. |

## Poison events that end the process

No existing test was weakened: `Site` only moved to a file of its own, and the test application gained ways to fail. Two new tests were changed by their reviewer.
`an_event_that_ends_the_process_in_any_way_is_named_and_rejected` asserted that the first alert names its event. But a healthy call on another thread is rightly named too, if it was there at two deaths. The test now waits for the alert that names its event.
`a_trial_that_is_killed_from_outside_proves_nothing` now waits until the trial and its control both run, and checks that the kernel would treat them alike.

## Upgrades, exports, placements and gaps in the digests

| test | change | verdict |
| --- | --- | --- |
| `a_build_is_refused_for_a_key_that_was_stored_after_a_sibling_had_tried_it` | Its set-up is shared with two new tests. | Accepted. The steps and assertions are the same. |
| the test of garbage, and the cluster simulator's operator | They follow changed signatures. | Accepted. No assertion changed. |
| `a_version_is_refused_for_a_key_that_was_stored_after_its_build_had_started` | It expects the command to refuse before the approval. | The reviewer's own change, which nobody else has checked. The old assertions live on in `a_version_does_not_begin_if_it_moves_a_key_that_came_during_its_activation`. |
| the three expected failures of `fickle-app` | One now waits for both nodes, whose folders it deletes. | Each showed its bug in every run, within 8 s even on one core beside eight busy loops. |

## The placement test that now expects an earlier refusal

`a_version_is_refused_for_a_key_that_was_stored_after_its_build_had_started` now expects `version activate` to refuse before anything is approved. Its earlier assertions went, unchanged, into
`a_version_does_not_begin_if_it_moves_a_key_that_came_during_its_activation`. A reader who had not written the change found the two together stricter than the old test.

## Two tests of events that end the process

`an_event_that_ends_the_process_in_any_way_…` now waits for the alert that names its own event, since an innocent call on another thread may be named first. It still fails unless that event is named and rejected.
`a_trial_that_is_killed_…` gained a check. A reader who had not written these changes found both as strict as before.


## Positions with a trail

| test | change | verdict |
| --- | --- | --- |
| `a_writer_under_the_ledgers_producer_id_holds_the_partition_and_takes_no_result…`, and the cluster simulation's forgeries | They no longer make a forgery look older. | Stricter. |
| `a_late_batch_of_the_old_topic_skips_nothing_of_the_new_one`, and tests that build a position | Helpers were split, and `Position::new` is used. | No assertion changed. |
| `a_last_batch_whose_leader_epoch_is_damaged_after_it_was_read_does_not_run_again` | This reviewer added a second reader at its end. | Only an addition. It passes on Kafka 4.2 and 3.9. |


## Waiting for every replica

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| `a_node_that_slept_past_the_trim_…`, `a_node_that_returns_after_the_restored_log_…` | They give up the absent node after the log's restart. | Accepted. Their set-up relied on the bug, and no assertion changed. The command waits for a leader itself, so it has no race. |
| `a_node_that_keeps_running_…` | The same. | Accepted. Its dead sibling now holds the lane too, so it no longer shows the wait for Kafka. It still needs the halt, and `a_whole_log_waits_for_kafka_…` shows that wait on running nodes. |
| `without_kafka_a_copy_holds_…` | After a restart of the log server, an export must be refused, and hold every event with the flag. | Accepted. It only gained assertions. |
| the cluster simulation's operator | It gives up lost replicas. | Accepted, as the promise has changed. It acts only after a resumption and on an alert, so any other stall still fails. It cannot tell a needless resumption from a needed one, which `an_election_on_slow_disks_…` tests. |

## `down-twice` in the independent check

It now counts a process as still running only if its start time is unchanged too, since process ids are soon used again. A process that outlives `local down` keeps its start time, so a reader who had not written the change found it as strict.

## Rewinding a reader, and the third mended jar

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| the harness of `replaced_topics.rs` | It takes `Rewind` for `Follow`. | It had become weaker, since a reader no longer goes back for `Follow` there. The three tests of damaged epochs now require `Rewind`. |
| `a_last_batch_whose_leader_epoch_is_damaged_after_it_was_read_does_not_run_again` | Its second reader gets `Rewind`. | Accepted, as the engine now sends that. No assertion changed. |
| `only_jars_of_a_known_checksum_are_mended` | It expects a third jar. | Stricter, as that jar's checksum is tested too. |
| `up_restarts_whatever_is_down_and_down_keeps_the_data` | It also expects a refusal without the controller's folder. | Only an addition. The text that it expects comes from the new check alone. |
| the publisher's stories | They were split into modules. | Sorted, the lines are the same but for headings, imports and visibility. |


## Rest, spread leaders and one old lane

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| the simulation's `expect_rest` | It watches once more after an idle checkpoint. | Accepted. The old check forbade what the next one demands. The excuse needs a table that expires and 30 s without an epoch, counts once, and the log must then stand still for as long as before. |
| `more_servers_share_the_lanes_…` | Its election timeout is 2 s in place of 50 ms. | Accepted. A lane goes to its first choice only after five healthy seconds, as documented. The old test demanded that move even where heartbeats came 50 ms late, so it asserted the machine's speed. No leader fails in it, and its assertions and patience are unchanged. It no longer shows that move at the default timeout. |
| `lose_a_lane_and_its_shards_disk` | It waited for the witness's deposition. | Undone. The old test was right, and the wait hid [a bug](bugs/node-without-lanes-ran-unannounced.md). |
| the same | It puts back only the old lane, and allowed a balance of 23 or 24. | The old one was wrong, as a transfer that got no answer may run. But the new one was looser. It now repeats that transfer and demands 24. |

## Receipts, and small reads after huge ones

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| `many_large_reads_of_one_row`, `reads_and_events_over_many_large_rows` | They wait until every epoch is done before they demand the small reads. | Accepted. A read may be refused after 15 s, so the old ones asserted a speed. The load, the bound on memory and the four answers are the same, and room that leaks still fails them. |
| `held_calls.rs`, `placements.rs`, `hand_over.rs`, `outages.rs` | Their logs give receipts back. | Accepted, as the protocol has changed. |
| `divergence/lost_disks.rs`, in place of `gaps.rs` | A changed replay must halt after the loss of any disks, and an unchanged rebuild must start. | Stricter. It was not run on the old code. |
| the simulation | A run with a planted flaw may stop with `Changed` as well as `Diverged`. | Accepted. Other runs still fail on any stop, and no result may now leave before its receipt. |

## Lost keys, and a burst on a full disk

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| `keys_that_were_read_for_an_earlier_checkpoint_are_not_read_again` | It asks the store whether the keys are lost, and no longer expects a start to fail. | Accepted. The refusal was the bug. It still proves that the first files are gone and needed, and `a_ledger_starts_without_keys_…` covers the start. |
| `a_burst_waits_for_a_full_disk` | Its bound was raised from 640 MiB to 1,024. | Undone. The peaks were [a bug](bugs/kept-payloads-outrun-the-disk.md), which is fixed. |

## Two tests that failed on a busy machine

Someone who wrote neither change read both.

- **`chaos`'s last look at the brokers** [now bears a passing error](bugs/chaos-fails-on-a-fenced-broker.md). The first form retried with a patience of its own, which the reader found looser. It now uses the wait that was there, as the reader proposed.
- **`unmended_kafka_elects_a_bad_disk empty`** once gave no verdict. In one staging of each order, published Kafka left the partition without a leader if the empty broker returned last, and lost the events if that returned first or second.
  The script now starts it first, with the same workload and verdict, which the reader found as strict. With `mended`, the order is still left to chance.

## The lost file of keys, and tests that had not been seen to fail

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| `lost_file_needs_a_backup keys` | This expected failure was dropped. | Accepted. Its bug was a ledger that did not start, which is fixed. The script would now wait for a retry's answer, which is withheld on purpose until the key's window has passed, and would call that the bug. `a_ledger_starts_without_keys_…` demands the start, the alert, the balance, and the first answer once the file is back. `a_lane_that_has_lost_keys_…` demands that no retry runs within the window. The case `results` is as strict as before. |
| both tests of `divergence/lost_disks.rs` | none | With the comparison of receipts switched off, one found no halt, and the other read the changed row. |
| `a_sidelined_broker_is_last_in_line_…` | none | With that step switched off, the broker stayed second, and the test failed. |
| `up_restarts_whatever_is_down_…` | none | With the check of controllers switched off, `local up` succeeded, and the test failed. |

All four passed on the same build with those guards on.

## Slow brokers, and what `chaos` repeats

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| two tests in `results` whose broker forgets after 4 s | Their publishers are told that it remembers for 3 s. | Accepted. That is the trust that they had before, and their faults and assertions are the same. |
| `chaos` | It repeats its own requests to Kafka, and a `kafka restore` that ran out of time. | Accepted. Only errors of its own Kafka client are excused, within the trial's patience, and no check of the record changed. It no longer demands a restore within 60 s, which nothing promises. |
| the heavy test's `wait_until_idle` | It waits for a later read, and for every node. | Accepted. The waits are bounded, and the reads that it demands afterwards are the same. |
| `unmended_kafka_elects_a_bad_disk mended empty` | The empty broker starts first there too. | Accepted. That is the order in which published Kafka loses the events. |
| the planted `a-forgotten-time-hides-all-earlier-ones` | A test catches it, in place of seeds. | Accepted. That test fails with the bug planted. |
| `two_damaged_leader_epochs_repeat_events` | Its source is unsynced. | Accepted. That is what is left of the bug, and a test on a broker demands the hold of a synced one. |

## Witnesses, restores and a second lane in `outages`

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| `a_nodes_disk_halts_a_restored_log_and_nothing_is_lost_once_the_newer_disks_are_back` | It kills the nodes before it copies the newer disks. | Accepted. The next step killed them anyway, and a copy that lacks a record which a node has read is not the newer disk. |
| the suite `witnesses` | It was split into modules, and its repeats folded. | Accepted. A comparison of the sorted lines shows only helpers that take the same steps and make the same demands. |
| the harness of `outages` | It has several lanes, and took any stop with the right words for a refused replay. | That was a little looser, as `Diverged` passed for `Changed`. It demands `Changed` again. |
| `Warnings` in `checkpointing` | It keeps each line apart, with its thread's niceness. | Accepted. The test of priorities passes under `nice` and without root. From a niceness of 10 on, it may prove nothing. |
| `request_keys/tests.rs` | It was rewritten for a new rule. | Undone, [with that rule](bugs/lost-keys-keep-nodes-down.md). |

## The wait for a replay, in `replaced_topics` and `outages`

A reader who had not written these changes checked them. They came with [the wait for the batches that a replica finds at its start](bugs/hotfix-answers-before-its-check.md).

| test | change | verdict |
| --- | --- | --- |
| five tests of trails in `replaced_topics` | Their replica finds the log empty, and then gets the sibling's batch. | Accepted. Their harness runs no jobs, so a batch that was there at the start could never be done, and the wait was right to hold. The replica is not polled between the two inputs, so it cuts nothing before the sibling's batch, and no assertion changed. |
| `lanes_of_unequal_length_go_on_…` | It allows half a progress interval, in place of a whole one for each length. | Accepted on reading. The cases and the demand are the same, and the bound is tighter. |
| `a_hotfix_answers_no_new_request_…` | It also replays in the next configuration. | Accepted on reading. Every earlier case remains, with the same demands. |

The demands for no events still mean something. With `may_repeat` and `may_skip` switched off in `departs`, all three tests that make them failed there, having ordered 5, 4 and 2 events. With those guards on, the whole suite passed.
One gap is older than this change. With the exception for a replica's own batches switched off in `Queue::handle_ordered`, this suite still passes, as it does with the earlier harness and no wait. Other suites were not tried with that.

## The deletion of sidelining

A reader who had not written [these changes](deleting-sidelining.md) checked them. The verdicts come from reading, except where a run is named.

| test | change | verdict |
| --- | --- | --- |
| the four in `lost_disks` | A broker falls behind by a pause, in place of a sideline. Their rig no longer watches for sidelining's rules. | Accepted. That broker misses acknowledged events, and wakes only when no leader is left. Every demand on events and on the order of replicas is the same, and the last test still demands the loss without the command. The rules were about throttles and settings that nothing changes any more. They now share the machine with other suites. |
| `every_promise_holds_while_a_broker_is_slow_and_others_fail` | `wipe-broker` takes the place of two faults that sidelined. | Accepted. The load, the patience and the checks of the record are the same. It no longer wipes a broker while another is out of sync, which only `lost_disks` now does. |
| `rights` in `deployment` | The parts about sidelining went, and a test of `kafka lost-disk` came. | That was a little looser. With them went the only demand that the brokers' logs show a denial at all, without which "nothing was denied" proves nothing. It is back. The new test names a broker that holds nothing, so it does not prove that the listed rights suffice for an election. |
| `stragglers.py` | The second fault comes 0 to 5 s after the slowness. Three times in four it had first waited up to 30 s for a sideline. | Accepted. No sideline can come, and the pause still falls on both sides of Kafka's lag time of 2 s. The deleted checks looked for sidelining's traces. |
| `a_broker_with_a_slow_disk_loses_the_lead_…`, `a_sideline_that_is_refused_…` | Deleted. | Accepted. Each demanded a sideline. `naming` still slows a disk. |
| `no_deployment_file_lets_the_nodes_sideline_…` | Deleted. | Accepted. A file with that setting is now refused. |
## Kept events, confirmations and ids that run once
## The named build, kept samples and resends

A reader who had not written these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| `an_older_ledger_refuses_another_form_once_it_has_run` | Its first start is confirmed. | Accepted. It also demands that a confirmation does not let another form in later. |
| `an_older_ledger_refuses_its_first_start_…` | It replaces an expected failure. | Accepted. It demands the refusal, of exports too. |
| `a_version_is_activated_only_if_it_reads_every_stored_row` | Its last activation waives one stream's samples. | Accepted. The refusal for a misread row is demanded as before, the waiver does not skip that comparison, and one more refusal is demanded. |
| `every_route_in_the_openapi_document_answers` | The new route may answer 404. | Accepted. Only that route may, with the words for a stream that keeps no outcomes. The bank's test demands its 200. |
| `tools/fuzz/fuzz.py` | It waives the samples of both streams. | Accepted. That check is new, and the judge's demands are the same. So the fuzzer does not test samples. |
| the simulator's history | It finds a resend by its offset, and compares `repeat` and `body_differs`. | Accepted. A result must still have its event's id and offset. |
| the simulator's check of checkpoints | It only counts the rows of outcomes. | Accepted. Other rows are compared as before, and without resends it demands that there are none. |
| `with_resends` | It raised the limit on an event's rows. | That hid [two wrong answers](once-per-id.md#the-engines-own-rejections). The line has moved into its one test, whose runs are the same, and a new test has the drawn limits and verdicts. |

With `a-repeat-runs-again` switched on by hand, 6 of the 8 tests of `once` failed. `an-old-handler-resets-a-column` and `a-release-names-a-later-sequence` each failed their test.
| the engine's `placements.rs`, and `a_node_stops_at_a_key_that_another_shards_build_places_elsewhere` | They were deleted with the list of placed keys. | Their guard is gone, and two builds no longer answer together. But nothing was left to show that a receipt tells a row's slot by itself. `a_hotfix_on_every_node_of_a_killed_cluster_…` now also starts the moving build, on one event whose result and row are the same. Keys that are only read, and 4 or 16 shards, have no such case any more. |
| the harness of `outages` | It takes `Disagrees` as well as `Changed`. | That was looser, since a hotfix that halts the ledger passed. Both tests of hotfixes now demand `Disagrees`. |
| `a_hotfix_that_one_lane_refuses_…` | It is no longer an expected failure. | Stricter. |
| both tests of `divergence/lost_disks.rs` | A changed rebuild must exit alone, where it had to halt. | Accepted, as the promise has changed. They demand the same words and answers, and now also that there is no `HALTED`. Code that changes within one file must still halt. |
| `held_calls.rs` | Its event returns a short text. | Accepted. That keeps the size at which its slices end, and no assertion changed. |
| `replaced_topics.rs`, `backpressure.rs` | They follow changed signatures. | No assertion changed. |
| `an_older_ledger_refuses_…`, `a_version_is_activated_only_if_it_reads_every_stored_row` | They pass the new flags. | Stricter. Each also demands the refusal without its flag. |
| the simulation | Receipts and parts may differ, and a node may exit alone. | Accepted. Each excuse needs a hotfix among the scenario's builds, which no older scenario has. The serial run uses the logic of the build whose receipt counted. |
| the simulation's model | It knows repeats, and only counts the rows of stored outcomes. | Accepted. Without resends it demands no such row and no repeat, so older seeds are checked as before. |
## Starting tables, requests and the ledger's format, after cf65cf9

A separate review of the diffs up to e3c8ad65. No test became weaker.

| test | change | verdict |
| --- | --- | --- |
| `an_exports_positions_are_refused_if_their_records_or_their_topic_are_gone` (the bank's `starting_over.rs`) | It creates the source itself, which a refused `init` used to leave behind. | Stricter: both refusals stay, and the creation fails if `init` left the topic. |
| `bad_folders` in `checks/independent/embedded.py` | A header in another order, which now loads, became one with a column twice and one missing. | As strict. `csv_loads_in_every_usual_dialect` checks the values of reordered columns. |
| `a_wrong_header_or_a_stray_file_is_refused` | A reordered header became one that lacks a column, and `.csv.gz` became `.csv.xz`. | As strict: the same messages, for input that is still wrong. |
| `every_route_in_the_openapi_document_answers` | `/frames` gets a frame. | As strict: the other routes' bodies and the assertion are the same. |
| `forgery.rs` | The forged checksum is seeded with the document's version. | As strict. Without the seed, a forged identity would fail its checksum, and its content would never be used. |
| `older_ledger` in `divergence/upgrades.rs` | The forged identity says version 2. | As strict: that is what the old release wrote, and what its checksum covers. |

## Proofs and zones

A reader who had not written these changes checked them, by reading. A killed log server now comes back with [a proof](order-log-proofs.md), so a test that wants a founding must take its notes too.

| test | change | verdict |
| --- | --- | --- |
| `witnesses`, `log_server_changes`, `powered.py` | Their kills and restarts of log servers also delete the notes. | Accepted. That stages the same founding, and no demand or limit changed. The kills that stayed are followed by a restore or a wipe of a majority, or need no founding. |
| `chaos`: `kill-log-majority`, `kill-logs-and-wipe-one`, `power-loss`, and going on without a server | The same. | Accepted. None of them now restarts a majority with proofs, which `cluster.py` and the cluster simulator do. |
| the suite `log` | Its servers have no proofs unless a test asks. The seeded test runs both ways. | Accepted. Without proofs it draws the same faults as before. |
| `cluster.py`: `kill-logs-wipe-one`, `-age-one` and `-corrupt-one` | None. | **They had become weaker,** as two servers now have proofs and nothing is founded. Three steps `reboot-logs-*` stage the founding again, and `run.sh` runs one. Their author is this reader. |
| the cluster simulator's liveness | The operator helps after a doubt about a proof, and no longer after any start or full disk. Log servers restart once more at the end. | Accepted as stricter. Added lanes raise doubts too, but no run with `--liveness` adds any. A single doubt excuses every founding of a run, so that new check is loose. |
| `a_disk_that_was_full_counts_again_while_another_server_is_dead` | It waits for two failed writes, in place of a stall. | Accepted. The stall was only its set-up, and the progress that it demands afterwards is the same. |
| `a_clean_stop_leaves_no_note_in_tmpfs` | It was replaced by `the_machine_that_a_server_has_left_proves_no_backup_of_its_clean_stop`. | Accepted. That stages the fault which the file's absence stood for. |
| the tests that zones touched | Only additions. | Accepted. |

## Without tickets, and the last changes to the rigs

A reader who had not written these changes checked them at b8f9bd55. Nothing was run.

| test | change | verdict |
| --- | --- | --- |
| four tests of tickets, and their two planted bugs | Deleted with [the tickets](order-log-proofs.md#tickets-were-removed-again). | Accepted. Only a note in tmpfs now gives a copy its old id, and a reboot or an empty disk gives none. |
| `a_clean_stop_outlasts_a_reboot_…`, `log_servers_restart_without_a_dead_node_…`, the cluster simulator's last restart | No reboot follows the clean stop. | Accepted, as that promise was withdrawn. The rounds and the demands are the same. |
| `a_backup_of_a_clean_stop_begins_a_new_timeline_with_or_without_a_reboot` | It replaces the test of a reopened ticket. | Stricter: it also runs with a reboot. |
| `the_machine_that_a_server_has_left_proves_no_backup_of_its_clean_stop` | Deleted. | **A guard was lost.** A clean stop now leaves a usable note, as a kill always did. If the server moves and its old folder is started on the old machine, that old disk votes under its old id, which it could not at cf65cf9. By reasoning, one such server is harmless, as Raft has removed that id. A majority that finds no newer voter goes on in the old timeline, and waits for no witness. The docs say to delete the notes, and no test stages it. |
| the seeded test of the suite `log` | A clean stop draws two choices in place of three. | Accepted. Seeds with proofs draw other faults than before, from the same kinds less the register's outage. |
| `reboot-logs-*`, and `lose_notes` | New. `powered.py` shares the function. | Accepted. The notes go after the kill and before the wipe, which would take the ledger's id. But both the Python and the Rust function spell the file's name themselves and ignore its absence, so a renamed file would quietly stop the staging. |
| `each_id_runs_once_under_faults_…` | It raises `transaction_bytes` itself, in place of `with_resends`. | As strict, on the same seeds. Two new tests and `--resends` now keep small limits. |
| `an_open_store_signs_with_a_renewed_key` | It runs on a rig that it shares with the test of a refused key. | As strict: the old key first, the new one within 120 s, and no other. It looks only at each call's last request, so a wrong one that a good one follows at once would pass. |
| `tools/fuzz` | The simulators' model judges it. | Every limit, and every check of results, reads, exports and time, is still there. **It is less independent:** that model takes rows' stored sizes and tables' lifetimes from `ledgerline-api`, and a mistake in it now blinds three rigs. |
| `--small-limits` | A new mode and test of the cluster simulator. | Stricter. It has its own dice, so other runs draw as before. `a-restore-crosses-configurations`, which seeds missed, has a direct test. |
| messages' derived encodings | Readers by hand became `Message::check`. | No check that matters was lost: counts of lines, a post's records, counts within `i64`, decisions and trailing bytes are all still checked. |
| `silent_strangers_hold_few_sockets_…` | It allows 24 open sockets for 8 seats. | Accepted, but loose. Without the bound all 100 would stay, but a bound of twice the seats would pass. |
| `writes_each_record_once_…` | It goes on when the mishaps are over, or when all records are acknowledged. | Accepted. Each record is checked either way. A starved client may meet few of the mishaps, and stop its node only after the last record, and the test does not say so. |
| `a_disk_that_was_full_counts_again_…` | It waits for two failed writes, in place of a stall. | Accepted, as above. |

## Rest under small limits, and `Spillable`

A reader who had written neither change checked them. Nothing was run, and the trace of seed 47 was not seen, so its 17.5 s are [the author's figure](fewer-judges.md#small-limits-for-simulated-real-nodes).

**`expect_rest` (13bfda3f) is accepted, but the drain now has no bound of its own.**

| question | verdict |
| --- | --- |
| Was the check wrong for `--small-limits`? | Yes. `work_left` does not count a posted request whose client has given up, so new events may still be queued when the check begins. With 1,000 bytes for unsaved state, they wait for one checkpoint after another, as designed. A copy of a logged request adds no events, so it earns no time. |
| Can it hide a fault? | Not a wrong result: the audit follows, and fails at an event that ran twice. Epochs without events still get 12 s. A drain that is needlessly slow would now pass. |
| Are the other modes as strict? | Exactly. They never count epochs with events, so they wait eight times for 1.5 s, and draw the same dice. |
| Can the loop run for ever? | Only if events run again without end, and that run still fails. With Kafka, the second result fails it when it is published. Without Kafka, only the audit would see that result, and it is never reached. The limit of 300 CPU-seconds then kills the run, which is reported as a broken `Agreement`. So the comment's "would fail the other checks" holds only in part. |

A bound would cure both gaps: no node may run more events during the wait than there are posted events without a known result, and each must come within a set time.

**`Spillable` (2272542a) leaves no read unchecked, but one check comes earlier than it did.** Every check of its parent has a successor.
The one in `Exchange::collect` moved to all six callers. Planning, forwarding and the copy for a later slice gained a check after the read.

`sequencer/answer.rs` used to check each body of outcomes just before reading it, and all of them at the end. It now checks all at the start and at the end.
Lasting damage still gives no wrong answer. But a later body may be read from the disk again long after its first check. If damage in that time breaks its framing,
`answer` returns `Malformed` before the last check, and the node reports a divergence in place of its bad disk. A misread that does not recur also has more time to pass unseen.
The parent had both gaps, for the time that one body takes. `*body = Reader(next)` should call `next.check_again()` first. That is not done yet.

## Two cluster tests, and the replica that gives up its lanes

A reader who had written none of these changes checked them at 60124e24. Nothing was run, so the timings in [the bug's entry](bugs/lagging-replica-keeps-its-lanes.md) are its author's.

| test | change | verdict |
| --- | --- | --- |
| `without_kafka_a_copy_holds_every_acknowledged_event_…` (6cd9b183) | The killed log server loses its notes too. | Outdated, and as strict. With a proof the lane does not resume, so the refusal was no longer staged. Every demand is the same, and the test fails if the notes stay. It does not show that an export after a plain kill needs no flag. |
| `a_stall_shows_as_lag_…`, the hot key (6cd9b183) | It looks for the key in `/v1/status`, and for a rank in the metric. | Outdated, as the changelog and the guide say that the label is gone. As strict, and it now also forbids a `key` label. |
| the same test, the documented metrics (d333b9ec) | Exactly the certificates' metric must be missing. | Outdated, and as strict. That metric has one series for each certificate, and this ledger has none. Any other missing name still fails, and `secured` demands this one. |

**fc47778e is accepted: no stall was found.** The new limit is never below two epochs after the last done one. That is the smallest window that the engine allows, and the simulator draws it already.
Finishing an epoch waits for no later batch, and each finished epoch makes the lanes look again, so the limit needs no timer.

| case | verdict |
| --- | --- |
| One replica for a shard | It always supplies the batch that its own next epoch needs. If it is slow, it holds the others back sooner than it did. |
| Both replicas lag | Neither may append for a while, but each has that lane's batches up to the head. The leader goes on when it is back within the limit, or its sibling steps in once it is within `epochs_in_flight`. |
| The sibling that should step in | The limit never hides a due batch from it. It watches only while the next batch is at most `epochs_in_flight` + 1 ahead, which is within twice that, even for 1. |
| A replay after a restart | Reading still goes by the window, and receipts are appended whoever leads. The shortest lane is filled step by step as epochs are done. |
| The end of a configuration | That check comes first and is unchanged. The last epoch needs only batches up to itself. |
| A change of build | Claims and receipts do not pass through this limit. A leader whose sibling only shadows is like a single replica. |
| Different `epochs_in_flight` | Each node compares with its own progress, so the argument holds for each. A node with 1 falls silent only 2 epochs behind, though others may begin 16 ahead. It may then lose its lanes, or set the pace. |

Three things are left open. At `epochs_in_flight = 16` the limit equals the window of 32, so the change does nothing there, and the late result can recur.
Only a seed of the quarter-second test guards the rule, and a redrawing of seeds could lose that. And throughput with a slow replica under overload has not been timed.

## The tests that changed for native topics

A reader who had written none of these changes checked every line that they removed or replaced since f29426cf. [The check on real processes](runs/native-topics-check.md) went with it.

| test | change | verdict |
| --- | --- | --- |
| `no_event_is_lost_or_doubled_…_by_faults` (df1843e8) | After the power cut, Java's consumer may read records again when it is assigned anew. | The old demand was wrong: Java does join anew when it has lost every node, as we saw in a dozen steps. But the new one was **less strict** than it could be. It allowed any rewind, so a group that had lost every commit would pass. The rewind must now stop at what was committed before the cut. That bound has had no second reader, and was not seen to fail. |
| `produces_and_consumes` (81633a22) | It no longer waits for a new generation after the coordinator stops. | Outdated, as a new coordinator keeps the members. As strict: both must stay, each must get new results, and every offset must be committed. It does not show that there was no rebalance. |
| the change of coordinator in `requests/groups.rs` (d5eea679) | Heartbeats and a commit succeed, in place of `REBALANCE_IN_PROGRESS`. | Outdated for the same reason, and as exact. |
| the simulator's `InputOrder` (aaea886a) | With native topics it goes by offsets, and not by the order of sending. | As strict. Other modes compare as before. Producers have no order among themselves, and a new check holds each one's own. |
| the simulator's checkpoint store (aaea886a), and the audit of real nodes (34b408bd) | With native topics, results count as consumers read them. | As strict, since every event must still have been published. The other modes draw the same dice. The audit does not read the segments back. |
| `chaos` (d5eea679) | It leaves out brokers' faults where there are none, and odd batches on native topics. | Right for the faults. The odd batches were left out as ones that are refused, but nothing checked that, and some were taken. |
| `requests/fetch.rs`, `requests/access.rs`, the ledger in memory, and the test of retention | They follow new interfaces, and the last has two shards. | As strict, or stricter. |
## A group that outlives its coordinator

A new coordinator now takes a group over without a rebalance, so the stock clients' test waited in vain for a new generation. It now requires that both members stay, that each consumes new results,
and that every offset is committed. A reader who had not written the change found that as strict: the old wait showed only that both had rejoined.

## The order log and Kafka, from f29426cf to 44e11886

A reader who had written none of it compared the diffs of the tests of the order log, the cluster simulator, the Kafka crates, the publisher, `doctor` and the client libraries.
**No check of a lost or doubled event was weakened. One guard of `init` is gone, and one promise is smaller.**

| test | change | verdict |
| --- | --- | --- |
| the order log's suites, and `witnesses` | They follow new types. | As strict, on the same seeds. But the older tests of the suite `log` run without an arbiter, so they never drop a voter, as every real server now does. `pairs.rs` and one new seeded test do. |
| the cluster simulator | `--native` and `--pages` are new, and `--liveness` also cuts power beside a dead server. | Stricter. Only `--native` skips the audit of saved results, for those that its consumers have checked. Its brokers refuse `OffsetFetch`, so it never meets a claim of topics. |
| `results_are_fsynced_every_five_thousand_…`, `checkpoints_keep_each_partitions_last_five_thousand_…` | 100 became 5,000 in both. | As strict: the two counts still agree. A new test refills a partition whose checkpoints are gone. |
| `a_topic_that_init_cannot_claim_is_refused_…` | Deleted, as claims moved from a topic's settings to a consumer group. | **A guard was lost.** Where that group is forbidden or has no coordinator, `init` now warns and goes on without a claim, so two ledgers can take the same empty results topic. Its successor shows only that an old claim is honoured. |
| `the_topics_of_a_ledger_that_has_published_nothing_…` | It asserts that the setting is untouched, where it waited for it to change. | As strict. The refusal is the same. |
| `it_names_each_missing_right_…` | `Write` is asked for named topics. | As strict. |
| `a_new_coordinator_lets_the_members_commit_…` | A heartbeat succeeds, where it announced a rebalance. | As strict. It also commits, and three new tests cover the members that must rejoin. |
| `two_hangs_in_one_large_group_…` | The hangs are rejected in their order, and no longer the later one first. | Accepted, as tracks are gone. **It promises less:** a second hang in a group need not be named until the first is rejected. |
| the other tests of Kafka, and the client libraries' | New types and helpers, and added cases. | As strict. No limit, timing or seed changed. |
## The tests that named tracks

A reader who had not written 3f28a0b6 read its changes to these tests, and ran none of them. The simulator's changes for timers, emits and the change feed have not been reviewed.

| test | verdict |
| --- | --- |
| `a_held_event_keeps_no_other_executor_…` | Accepted. Executors take the place of tracks, and no assertion changed. It no longer covers events that share a row, which now run on one thread. |
| `applying_ahead_gets_as_far_…` | Accepted. Both cases with one track stay, with the same assertion. |
| `two_hangs_in_one_large_group_…` | Accepted. Both hangs must still be named and rejected, now in serial order, since one thread cannot reach the later one first. |

## What the simulators count as progress

Two seeds failed as stalls while the ledger worked. In one, a snapshot and a reconfiguration waited for about 60 parts from an outage to be uploaded. In the other, a request of 784 events ran a few at each checkpoint.
A reader who had not written the changes found both tests probably wrong, and both replacements looser than they had to be: the uploads excused every goal, and reads passed for pieces of a request.
As that reader advised, uploads now count only for snapshots, reconfigurations and backpressure, and reads do not count. Nobody has read the second version.

Still unread: the simulated producers of native topics lost their back-off of up to 7 s after two seeds had failed, and the checks of emits changed after three had.

## The simulators' progress, and the two changes of 50c349b2

A reader who had written none of these read them, with the code around them. **One was weaker than before, and has been tightened.**

| test | change | verdict |
| --- | --- | --- |
| `test_a_timeout_is_unknown_only_if_…` (50c349b2) | Three requests warm the client up first. | **Weaker.** `finish()` returns the warm-ups' outcomes too, so one of those could supply the `NotApplied` that is demanded of the eight. They are now left out. That only restores the old assertion, but nobody else has read it. |
| `verify` (50c349b2) | After an error of the stock consumer it looks for an odd batch again, and then changes to the ledger's decoder. | Accepted. Without such a batch the error stands, and with one the partition gets the reader that it would have had a moment later. Records are skipped only up to the last that was checked. It does not ask whether the odd batch caused the error, so the cause of that failure is still unproven. |
| `test_a_hedge_leaves_a_silent_zone_…` (b519fbeb) | A third copy may go to the silent zone, and hedges wait 900 ms. | Accepted. Both promises are still asserted: no second copy stays in the zone, and no more requests begin there than it has nodes. |
| the simulator's `reach` (72799285, b519fbeb) | An uploaded part counts as progress while a snapshot, a reconfiguration or backpressure waits. | Accepted. The count of parts must reach a new low each time, so no lasting stall passes. It is a little wider than its comment: any live replica's backpressure excuses every goal while parts drain. |
| the cluster simulator's `work_left` (the same) | Events that have run count as progress while a request is open. | Accepted. Each shard's share of an epoch counts once, reads do not, and the sum is bounded by the events that were sent. Every request must still be answered. |
| the simulated producers of native topics (within the merge 09894f66) | They lost a back-off of up to 7 s, and reconnect after 350 ms. | Accepted. No check changed, and the ledger gets more copies. A producer now has more tries at finding a live node, so this says nothing of how long a stock client waits. |
| the simulator's check of checkpoints with outputs (6c831cd5) | It reads a saved posted result as it would a published one. | Stricter: the event beside the result is now compared too. Emitted records take the same path in both forms. |
| the simulator's checks of emits (074564b5) | New. | Sound: each record must be the next of its partition, and none may be left over. But they take the partition from the ledger's own `partition_for`. `checks/independent/output_checks.py` now computes Java's by itself. |

## Two goals of the simulator that a working ledger could not approach

Both failures had limits so small that an epoch held one or two events. The patience is still 30 s, and each goal must still be reached.

| seed, before the engine's next change | what its trace shows | change |
| --- | --- | --- |
| 917, `--native --timers --outputs --pages --expiry --reconfigure` | Events were taken in nearly every second of the "stall". But the goal also counted the verdicts that were owed, and each retry of a producer adds some. So the removal of the back-off had a cost after all. It may also explain the lost seed 61. | The events must progress by themselves, and then the old sum. |
| 2400, `--timers --outputs --pages --wrong-clock`; 3063, `--native --timers --outputs --expiry --change-lanes --wrong-clock` | "Catching up" assumes that nothing comes in, but a backlog of timers was firing throughout. | For that goal alone, a firing is a step. It excuses no wait of a client's event. |

With only these changes, and so the same draws, all three seeds run to their end and pass every check.

A reader who had not written them accepted the first as just as strict, and the second with two reservations. It counts all events, so it is sound only because no client sends any during that goal.
And it is **more patient with a replica that does not catch up while timers fire:** in seed 2400 one restored every 2 s, which is a fault of its own. That reader would drop the change if the seed passes once that loop is cured.
That was not tried, as the cure redraws the seed. The change stays because seed 3063 needs it, and has no such loop.

## A restore through a merge, and the warmed-up client again

A reader who had written none of these read them, with the code that they test. None is weaker than at 50c349b2.

| test | change | verdict |
| --- | --- | --- |
| `a_restore_plans_again_when_a_merge_replaces_its_layers` (92950484, 3d696020) | It waits for the line of one piece that is planned again, in place of that of a restart. | Stricter. The load, the merge, the epoch and the comparison of every row are the same, and a restart now fails it. |
| `a_restore_starts_again_when_its_checkpoint_is_collected` (new in 92950484) | 3d696020 accepts any epoch after 9, where the first draft demanded 36. | Accepted, though it is looser than that draft. The obstacle only keeps a piece from being stored, so the restore may start again while checkpoints are still being uploaded, and it owes only the one that is newest then. The restart and every row of the epoch reached are still asserted. It keeps the path covered that the first test has left. It would not notice a restart that chose a kept checkpoint other than the newest. |
| `test_a_timeout_is_unknown_only_if_…` | `finish()[3:]` leaves the three warm-ups out. | Accepted. `finish` lists outcomes in the order of sending, and exactly three events precede the eight. So the assertion is again the one from before 50c349b2. |

## Changes that came with scopes, indexes and backups

These were read by someone who did not make them. Nothing was run.

| change | verdict | what is left to do |
| --- | --- | --- |
| Checkpoints count as steps towards a snapshot. | It was looser, so it now holds only once parts have been set aside. | |
| Scenarios draw at most 16 epochs in flight. | As strict, since no configuration allows more. | |
| Payloads may be larger with scopes. | Looser, and could hide over-fetching. | Sum only the largest notes. |
| The model's rights, sorting and order of reasons. | It matches the documents, which give no order of reasons. | Count index entries among the keys, and reject an overlong entry at its look-up. |
| `scopes.py` excuses three cases. | Looser than the known issues need. | Done: pages and the feed have no excuse, and each table needs one exact restore. |
| The port's test has 128 places; a backup must keep its oldest point; its metric is sought in another suite. | As strict, or stricter. | |

## Changes for version 0.2

These were read by someone who did not make them. Nothing was run for these verdicts.

| change | verdict |
| --- | --- |
| `a_lease_outlasts_its_ledgers_store_…` ends the lease by `backup end-lease`, and no longer by deleting a file (764f41e1). | Stricter. The old ending is now a fault that must release no node, running or restarted. It goes by `/v1/status`, and not by a refused event; `restores.py --store-loses` does that. |
| The console's test takes its helpers from `browser.py`, and expects a stage's new name (1ed47f07). | As strict. |
| An epoch's slices count as progress only up to its batch's transactions (31c38ad2). | Stricter. An endless epoch now fails, where it would have hung the test. |
| Checkpoints count as progress only up to the last part that was set aside (the same). | Stricter. Before, one outage earned that credit for the rest of the run. |
| The bound on payloads sums only the largest notes. The model counts index entries among the keys, and rejects an overlong one at a look-up (the same). | Stricter, and what the last reading asked for. `unnamed_letters` now counts without unnamed rows too, which is as strict only while it is 0 then. |
| Slices are counted for each lane, in the first later epoch that has any (ab0a1302). | Accepted, though it is a little more patient, and trusts the replica's own count. The cap by transactions keeps the credit finite, so a stall still fails. |
| A run whose index holds texts starts with no large notes (the same). | As strict, since such starting tables are not legal. |
| `scopes.py` excuses no page and no change, and needs an exact restore of each table (dcdf990f). | Stricter. |
| The independent check repeats its own request to delete a topic. | As strict. It still fails if the topic stays. |

## The cures for files, clocks and starting over, and the faster check

A model that wrote none of these changes read them against b4edeaf4, and ran nothing.

| change | verdict |
| --- | --- |
| `a_server_that_returns_empty_to_the_old_arbiter_forks_no_lane` moves the arbiter, where it deleted its rulings. | Right for a move, which is what its name says. But **the old story, a rollback, still forks a lane, and has lost its expected failure** and its mark on D17. Mended: both are back, as `a_server_that_returns_empty_to_an_arbiter_that_was_rolled_back_forks_no_lane`. |
| The cluster simulator's check of dates allows 6 s under `--slow-clocks`. | **Loosened after two seeds had failed, and by too much.** The rule steers by 1 ms a second, unless an uptime leaps. A node that follows steps of up to 5 s would pass. No test runs that mode. The other modes allow no early date. |
| `output_clients.py` accepts a gap of 2^32 or more after a restore. | **Weaker.** It allows one in every page, and nothing notices records that are skipped beside it. `records_offsets_and_sequences_of_native_topics_come_along` likewise accepts any shift. Mended: the judge `never_skipped` finds no record within a leap, and allows one leap for each restore. The test demands a shift of 2^32. |
| `checks/formats` rejects unknown schemas by command, and no longer waits 90 s. | Accepted, as that is the new rule. Every result is still compared, and a unit test covers a long denial. |
| The sink's tests of imitated keys are deleted. | Accepted, as the code is gone, and refusals are tested. But **the random test has 15 of its 30 seeds,** and no row of the user's refers to rows that trade values or are reloaded. Mended: it has 30 seeds, and `leave_the_users_rows_alone` has a trade and a reload. |
| The tests of waits and unread records in starting over are deleted. | Stricter: a retry must get its first answer, and records and commits must survive. A load of bare tables no longer guards against retries, and the user names it. |
| `a_successor_takes_no_schemas_id_to_another_registry_…` and `starting_over_inherits_nothing_that_the_new_file_spells_out` are deleted. | **Two guards were lost.** A successor keeps the old registry's ids under a new registry, and copies headers that its file turns off. Mended, each with a test that failed first. A restore from a backup may still name a mirror of the registry. `registry = false`, `schemas = false` and a shorter `tables` are still overridden, as the changelog says. |
| The calendar's unit tests became a table. | Stricter, but the table is handed only quorums. **No unit test still shows that one log server of three dates no batch.** |
| `scripts/check` schedules single tests. | It runs every check that ran, with no retry, and both demands on coverage are back. It has lost the guard that fails if cargo lists no tests. |
| `checks/old-ledgers` retries after a 429. | A little looser, since that also holds for the older archives. |
| A handover's test no longer bounds the checkpoints that are kept. | Accepted. The bound made moments unrestorable, and the release is still checked. |
| Two scripts of hotfixes, and the rollouts' tests, first run `version hotfix`. | As strict. That command takes no checkpoint, and the verdicts are the same. |
| The other tests follow `id_reused`, leaping offsets, second copies and new flags. | As strict, or stricter. Several expected failures must now pass. |
| The guarantees, limits, `SECURITY.md` and `PROMISES.md` | No promise is weaker, but nodes without timers now also wait for clocks that agree. SR4, the row for `read` tokens and two names in `release.toml` are out of date. Mended. |

Three more changes came with the mending, and that reader has not seen them.

| change | why |
| --- | --- |
| The judge `outcomes` compares a look-up after `id_reused` with the id's first recorded result. | It used the model's result, which lacks `payment`, so it failed on right answers. After a restore, it leaves out such refusals from the lost epochs. |
| `a_ledger_in_an_older_format_is_refused_and_left_as_it_is` deletes `copies/`, and demands that none is made. | Format 1 had no second copies. Beside a whole copy, the forged file was only a damaged one, and was put back. |
| `a_ledger_leaves_its_kafka_…` kills the old broker, controller and log server before the move. | It had left the whole old cluster running, though the move needs only its store. |

A second model, which wrote none of them, read those three and the later changes up to 61b87ddd. It ran nothing.

| change | verdict |
| --- | --- |
| The simulated broker creates nothing in a dry run (467ba4fa, after a seed had stalled). | Stricter. The mock was wrong, since Kafka honours `validate_only`. No limit or seed changed, and every run now demands a topic's note before the topic. |
| `check_date` allows 1 ms a second under `--slow-clocks`, and a test runs that mode (d6e3c1c5). | Stricter than the 6 s, and the rule's own bound. One leap of any uptime still gives all nodes 6 s for the rest of the run, in about one seed in ten. **The manual's promise is weaker:** no result is dated before its event only while the clocks are right, and a step of under 5 s raises no alert. |
| That mode sends `Idempotency-Time` (27856dab, after seed 16 had run a request twice). | Accepted. It is the other modes' workload, with the same draws, and the manual lets a leap shorten the window. But it says by a minute at most, and **nothing records that seed 16 stayed within that.** |
| That mode accepts a 400 for a time that is ahead (the same). | **Looser than it needs to be.** Any such 400 passes once the clocks have first been set back, even by 300 ms, and after they are right again. Only a time that is over 30 s ahead may get one. A refused request must still have no effect. |
| The judge `outcomes` takes the id's first recorded result. | Stricter. It compares every member, fails if there is no first result, and `serial` holds that result to the model. |
| `up_to` drops look-ups after `id_reused` from lost epochs. | **A little looser than it needs to be.** It also drops those whose first result was restored, which could be judged. |
| The judge `never_skipped`, the shift of 2^32, the sink's 30 seeds and the arbiter's rollback | They mend what the first reading found. |
| `a_ledger_leaves_its_kafka_…` kills the old servers. | Stricter. |
| `a_ledger_in_an_older_format_is_refused_…` and `an_export_that_cannot_note_its_build_fails` remove second copies. | As strict. Each restores the fault that its name describes, and keeps its assertions. The first adds one. |
| `changed_logic_is_refused_by_an_idle_cluster_…` waits for an exit, where it waited for an exit or readiness (1a76051a). | **Loosened after it had failed, on a guess that proved wrong.** The fault was real, and 70b442d2 mends it, but the longer wait stayed. A refused build may now be ready on every node first, though a deploy goes by readiness. One node's refusal is enough, so the old fault would show only by a race. The first wait has since been put back. |
| `divergence/{replay,rollouts,timers}` run `version hotfix`. | As strict, or stricter: a checkpoint that was asked for must now lift no refusal. |
| `backup/{moves,takeovers,settings}` | Stricter. An expected failure must now pass in both directions, `--no-other-takeover` must not override a takeover that can be seen, and `settings` only gains tests. |
| Only large reads of old ledgers are retried after a 429, and the check fails if a known suite has not run. | Stricter, and what the first reading asked for. |
| Future archives leave out `boot-time`. | Accepted, though no archive will then show that a later release reads that note. |
| The SQL generator's keys and filters cannot fail. | Accepted. PostgreSQL's answer depends on its plan, and the crate's README states that difference. |
| The SQL generator's loops are short. | **It hides a difference that the README omits.** An event is `too_large` beyond 100,000 passes, where PostgreSQL goes on. So it is beyond 1,000 rows in a scan, even if the loop exits early, 1,000 digits, a text of 1 MiB or the year 9999. `an_event_is_too_large_just_beyond_each_limit` tests all five, but the README's table had none. It has them now. |
| The SQL tests' PostgreSQL has the C locale, generic plans and no sequential scans. | **The README does not say so.** Another collation orders text differently. A custom plan folds variables, so it can fail in an arm of `CASE` that no row takes, outside any `WHERE`. It does now. |

A third model read two changes to the cluster simulator, each made after seeds had failed. It found both old tests wrong by the manual.

| change | verdict |
| --- | --- |
| The wrong clock is corrected if one of only two log servers has it, before the first result. Seeds 18 of `--native --small-limits`, and 27 and 33 of `--change-lanes`, had stalled. | A node without a count waits there by design. The first form also struck later, and with more servers. It was narrowed as the reader asked. |
| `--slow-clocks` begins after the first result. Seeds 10 and 35 had dated results early. | A new ledger must believe its clocks. The first form went by a counter that only one mode keeps, and so never began. It now goes by the results. |

## A review of 9b37729c to 2df7597c, in which the planner was deleted

A model that wrote none of the changes made this review from the diffs. It compiled and ran nothing, so it did not see the planted bugs caught.

**No check of lost, doubled or wrong results was loosened, and no limit on a wait.** Two tests were fitted to a system that now does less: the messages of an epoch,
and the rollback. Two more lost strictness with the planner's code: the bounds on payloads, and `chaos` with large epochs.

| test | change | verdict |
| --- | --- | --- |
| `the_busiest_nodes_messages_per_epoch_...` | Four times the nodes may cost 4 times the messages, where it was 2.2. | **Weaker.** It accepts a real regression, which the changelog states. The old comment named four times as the cost without relays. Only relaying the hub's payloads, with 2.2 again, restores it. Until then, cap the count at 512 nodes, and list it as a known issue. |
| `a_hotfix_is_rolled_back_under_load` | Ten reads come before each event, so that a shadow outside the hub meets one and exits. | **Weaker.** The workload changed to avoid a real loss: such a shadow never compares a hot row's events. The guide now says that it "may exit", but a rollback in which it stays has no test. Add one without the reads, which goes on with node 2 still a shadow and keeps the final assertions. The other two users of `add_until_refused` deploy to the hub. |
| simulator: `Bounded` | The arms for the planner's payloads went, and the hub's are as they were. | **Weaker.** Returns and all outcomes were bounded. `Supply`, `EarlyReturn`, `LateReturn` and `OwnOutcomes` are not. `Loan` and `HubOutcomes` allow a small row for every key of the whole run, where a loan was allowed one for each row that it named. The README still says that returns are checked. No fault is known, but one would not show. Bound those four, count each epoch's own keys, and plant an oversized return. |
| the two tests of `chaos` in which `every_epoch_is_treated_as_large` | `lent_epochs=1` replaces `events_per_executor=1`. | **Weaker.** At 1,000 events/s an epoch hardly ever has a second chunk or parts, and with one lent epoch the hub carries no row over. Those were the point, and now only the simulators force them. No fault is known. Let `chaos` set tiny `chunk_events` and `rows_per_job`, and add a run with the usual window. `tools/fuzz/run.sh` lost the same knob. |
| planted: `rows-leave-before-the-last-event` | Planted anew in the hub, and marked rare. | **Weaker:** `--sample` leaves it out. Give it a scenario or a test that always catches it. |
| `a_row_that_the_hub_keeps_expires_...`, `events_that_are_parsed_ahead_...` | They compare the same receipts, but no longer assert that rows were carried over, or count the loads. | **Slightly weaker:** they would pass if the short path were never taken. Assert that it was. |
| `only_a_replay_of_an_older_batch_shows_impossible_rows_...` | The older batch now runs with two replicas. | As strict for new batches, on both kinds of node. **Slightly weaker** for a lone node's replay of an older batch: assert what that sees. |
| `hub.rs`: the sweeps of 600 and 720 seeds, and of flaws | Deleted, as all of `simulation.rs` now runs on the hub. | More seeds, and higher thresholds. **Slightly weaker** in two mixes: reconfigurations with resends and outputs, and verdicts with indexes on several nodes. Add them to the sweeps of outputs and of indexes. |
| `hub.rs`: failover | Each of the 24 seeds loses a replica of the hub. Sweeps for a whole lost hub, slow jobs and restored marks are new. | Stricter. The limit is still 250 ms, and 150 other seeds lose any replica. |
| coverage counters | `rows forwarded`, `rows forwarded ahead` and `rounds beside other executors` went. Those of executors and of unplanned epochs were renamed. | As strict, with the same thresholds: the first gave way to epochs with events in lanes and on the hub, and an epoch with scopes has no parts. The independent check's two counters were only printed. |
| simulator: threads, and the sum of writes | Seeds draw `rows_per_job`, `chunk_events` and the window. A part's rows are checked through the real `Delta`. | As strict. Overwritten values are no longer compared, nor are they on real nodes. |
| planted bugs | 29 were in deleted code. | As strict by their descriptions, but for the one above. The four without a counterpart had mechanisms that are gone. Two of private appends are new. |
| poison: the tests with two hangs | 4,000 events replace 2,000, as a chunk has up to 2,048. | As strict: both hangs must be named and rejected, and every other row be there. The small node now runs a few jobs and not one executor, so it may not need the hung thread back. |
| cluster simulator: the Kafka client | After a failed attempt it asks the next node, and not a random one. | Accepted: the old client could miss the only node that served. The 1.5 s and 30 s, and the checks of answers, are unchanged. Retries no longer meet a retired node. The change redraws the seeds, so a pass does not confirm that diagnosis. |
| cluster simulator: waits | The lossy zone, the resize and the activation are no longer left out. | Stricter, at the same 500 ms. Only the new upgrade may take three times as long in all. |
| order log: three tests of `failover.rs` | They take the term once the first choice leads, and before the fault. | As strict: any election after that still fails them. The wire's tests gained samples, and `traffic.rs` is new. |
| tests that send `SIGSTOP` | They wait until a thread has stopped. | As strict: the fault is now in force when the test goes on. The wait gives up silently, and some tests still signal without it. |
| checkpoints | The sum of each key's last row replaces the sum of writes. | Stricter: it covers the uploaded bytes, and a flipped bit has a test. The deleted test of the old sum went with it. The grid's bytes are now compared whole. |
| filter | The ranges of files became exactly 28 and 8, and a long run was added. | Stricter. |
| `a_folder_in_another_format_...` | A node's own tables are discarded, and not refused. | Allowed, and documented. They are never read, and another ledger's stay untouched. |
| the other tests of `lone_replica`, and that of a batch's decoded events | Carried over to chunks and parts. | As strict, with the same bounds. |
| tests of planning rules, bundles and the owners' threads; SQL `with_the_hub` | Deleted or renamed. | Removed code, or now the only case. |
| `zone-trial.sh --proof` | Its steps moved to `machines/faults.sh`. It also slows the hub, and floods twice as hard. | Stricter, with the same limits. |
| admission, configuration, messages, status, a resumed resize | They follow new types and settings. | As strict. |

### What was restored

The reader has not seen these changes.

| test | change |
| --- | --- |
| `Bounded` | It bounds the rows in supplies, in answers to rounds, and in early and late returns. All allowances, also those of loans and outcomes, go by the epoch's own keys as its lanes count them, and never above the run's. `OwnOutcomes` is only ever a digest, so any payload of that name fails. In a trial with tiny slices, `the-hub-is-lent-every-row` broke the bound on supplies in 12 of 60 seeds. |
| `events_that_are_parsed_ahead_...` | It counts the events that are parsed ahead. **There had been none, also before the planner went,** since the test's guard refused them all. |
| `a_row_that_the_hub_keeps_expires_...` | Over 1,100 of 1,200 events must run on the hub, with no round, and under 800 with one lent epoch. |
| `only_a_replay_of_an_older_batch_...` | A lone node's replay of an older batch must see no impossible row. |
| the two mixes | Each has a sweep of its own, of 60 and 48 seeds, so the other sweeps keep their seeds. |
| `rows-leave-before-the-last-event` | `parts_that_run_out_of_room_come_to_the_same_receipts` catches it, with no seed. |
| the busiest node's messages | They are 664 on 128 nodes and 2,553 on 512, and capped there at 2,800. It is a known issue. |

Running the sweeps also showed a fault: after a leap of the uptime, the window of heavy flows overflowed and the node panicked, in 9 of 200 seeds.
The first guess was that the window grows without limit. It can, and is capped now, but the large factor was the time.

### What stays weaker

- Messages may still grow fourfold with four times the nodes.
- **Neither bound on returns has been seen to fail.** A lane that ignored its room passed a minute of ordinary seeds, as the allowance is the run's largest transaction, for each chunk.
  A sweep with slices of 30 and 100 bytes and slow jobs did not end within 150 s on a busy machine, and we did not find out why. So no such bug is planted.
- Only rows are measured, and not the keys that come with them. In an answer to a round, each range's last row and first page do not count. Nor does anything that stays within a shard.
- This work left the rollback with a shadow that stays, and `chaos` with tiny chunks and parts, as the review found them.

Four changes followed that review. Each ends a race in a test, and none changes a limit or an assertion.

| test | change |
| --- | --- |
| the three tests of two hangs in one epoch | They wait 5 s before their large post. On a busy machine the ledger had taken it for a flood beside the single events before it, and cut it into pieces. |
| `a_slow_leader_appends_no_hedged_copies` | It reads up to a last record. A follower with a slow disk had told of an earlier end, as it may. |
| `a_machine_that_sleeps_through_its_replacement_…`, and TPC-C's faults | They wait until a killed node has let go of its ports. |

Two of `filter.rs`'s exact counts of files became ranges, after one gave (27, 9) for (28, 8). A review found that a table may rightly begin to append one checkpoint later. **The ranges are weaker than it advised:**
they allow a slip of two, as nothing in the code rules that out. It found the fixed ports of `checks/formats`, and the upgrade tests' exit without handlers, as strict as before.

## The review of format 9

A model that wrote none of the tests made this review from the diffs since 8be6bd15, and ran nothing. It covers the 121 changed or deleted files
of tests, harnesses, checkers, simulators and planted bugs. **No assertion about lost or doubled results was loosened.**

| test | change | verdict |
| --- | --- | --- |
| the full check | Each test has its own cores, namespaces and deadline. | **Weaker where the weight is one core,** as for the order log, backups and the embedded ledger. Their threads only interleaved. Since restored: all have two, but `poison`. |
| simulator: bounds on memory | A transaction's allowance grew by the longest text that a script reports. | **Slightly looser,** by 2,500 bytes, and only with the new spells, which alone draw such reports. |
| simulator of real nodes | A rare path may take four times the seeds. | Accepted, as it was asked for. The first seeds and the counts are the same, and all must pass. A path can become four times rarer unnoticed. |
| waits and signals | One rig replaces the copies. | As strict: every patience is the same. A signal that takes no effect now fails. |
| the killed restore | A copy of each folder that has its identity must hold the whole ledger. | Stricter. |
| planted bugs | The four that were missed name catchers, and eight were added. | Stricter. |
| old ledgers | Seventeen more archives, and `upgrade finish`. An overdue hold gets `clocks confirm`. | Stricter, and follows the rule for clocks. |
| tests of backups | They pass `--no-lease`. Two first run `backup confirm-unfenced`. | Intended. New tests demand the refusal and the wait. |
| SQL's retries, and a timer that is set during a deploy | Two retries get their first outcome, and the deploy is refused. | Intended. The incompatible versions are still refused. |
| `a_field_that_was_never_assigned_...` | It encodes one row as an export's, and no longer loads a file. | Intended, as a starting row's NULL now meets its domain. It covers less of the path. |
| outputs over HTTP | The reader sends `history`. | Intended. An offset without it must get 409 after a replacement. |
| two expected failures | Deleted with their fixes. | Replaced by tests of the calendar and of retries. No script shows what remains of the early timers. |
| `sql_arrays_exceed_the_memory` | It prepends text, from eight clients. | Accepted: appending was fixed, and the limit is the same. |
| `check_that_none_is_skipped_from` | It had failed once, as it expected ten records in one page. It now reads on until a page is empty. | As strict, by a second model's reading: the ids are the same, and a page may end anywhere. |

## Four failures of the full check

[The run](runs/first-fixes-of-0.3.md#the-full-check) has their causes. Models that had not written the changes read them, and ran nothing.

| test | change | verdict |
| --- | --- | --- |
| simulator: the last traffic | A posted line's first answer is a step, and the lows count afresh after it. | The check was wrong. No lasting stall or livelock passes. **It is looser on slowness:** while first answers come, copies may pile up, and other work may wait for over 30 s. In seed 114 one client gave up after three refusals, which the rules allow. |
| simulator: parts side by side in slices | Forty more scenarios aim at it. The 2,000 seeds and the floor stay. | Accepted. On its advice they count for that path alone. |
| cards: an event's time | In clusters it may be 2 s ahead, which is the longest round trip that counts. | The test was wrong, and **the review calls the new one too loose.** It advised 250 ms, or the node's age. We kept 2 s, as the first would be a timed test and the second is about as long. These tests' clocks are wrong by a day. |
| outputs: a second void | With another amount it is a repeat. | As strict. A changed capture must still get `id_reused`. |
