# A hotfix under the same version changed answered results

**How it showed.** A build that charged a fee replayed the events since the last checkpoint. `applied` became `insufficient_funds` under the same idempotency key, with no
warning, embedded and on a cluster, after a kill and after a clean stop. Code that reads a clock did the same with one build.

**The cause.** The order log held events and no results, so nothing compared a replay with the first run.

**The fix.** The engine makes a digest of each batch's outcomes, changed rows and reads, and appends it to the batch's lane as a *receipt*. The lane's first receipt for an epoch counts. A replica lets the batch's
answers out, and calls the epoch done, only once it has read that receipt and agrees with it. Otherwise it stops, and a cluster halts. So a digest is as durable as its events before anybody sees a result, and no checkpoint holds an unchecked one.
A clean stop also takes a checkpoint.

- Every replica appends the receipts that it misses, and repeats them until it reads one. So no answer waits for a sibling, the checkpoint store or a node's disk.
- A receipt lies after its batch, and is written before the epoch can end a configuration. So trimming and retired lanes need nothing new. It is appended as batches are, so it may use a full log's reserve.
- A verdict on a poison event, an accepted loss of the order log, and `results accept-changes` begin a new *round*, in which earlier receipts do not count. The replay then appends new ones at the lane's end,
  far beyond the batches that it has room for. So a replica that misses a receipt and has no room reads on for receipts alone, and later goes back for the batches.

**What it costs.** Each answer waits for a second quorum write, and each batch with events or reads brings a record of about 45 bytes from each replica.
These runs took turns on one quiet AMD EPYC VM with 32 cores and one disk. Each measured 10 s on 200,000 wallets, with the prebuilt RocksDB, and `verify` passed on all. They are only a rough guide. Times are in ms.

| ledger | digests on the nodes (`9a852df`): p50 | p99 | receipts (`2697251`): p50 | p99 |
| --- | --- | --- | --- | --- |
| 2 shards of two replicas, 100,000 posted events/s | 15.8, 15.0, 14.7 | 30.5, 23.4, 22.9 | 17.4, 15.1, 17.9 | 26.1, 23.7, 26.5 |
| embedded, 50,000 events/s | 6.8, 6.8, 7.0 | 11.1, 10.9, 11.3 | 6.6, 6.3, 6.6 | 11.0, 10.6, 10.6 |

So a cluster pays about 2 ms there, and the embedded ledger, which already synced its digests, nothing. Slower disks or networks pay more. An epoch also stays in flight for longer, which may lower the highest rate.
That was not measured, and nor was Kafka's path. If a lane loses its majority, the batches that had just been logged get their answers only once it is back.

Batches from before this change have no receipts, so the first start after the upgrade replays them unchecked. Stop the old nodes cleanly. Their `answers/` folders, and all but `accepted.json` under `answers/` in the store, may be deleted.
If a faulty machine or a bad hotfix is the first to run a batch, its receipt stands, and only `results accept-changes` gets past it.

**The test.** `tests/divergence/replay.rs` and `lost_disks.rs` use real processes. The engine's `outages.rs` loses receipts, and replays with receipts far ahead. The simulation checks that no result leaves before its receipt, and that a batch has one digest everywhere.
A quarter of its seeds begin new rounds. The planted bugs `answers-leave-before-their-receipt` and `receipts-are-not-searched-for` belong to it.

**What was tried first.** Up to `9a852df`, a node wrote its digests to its own folder, and uploaded them to the checkpoint store within a second. That avoided the quorum write, but the last second was lost with a node's disk or power.
So nodes also recorded their runs in the store, worked out where digests might be missing, and kept another build from replaying such a gap. Two cases still changed results in silence: a sibling that had answered more, by less than an upload, and then lost its disk;
and one impure executable after the loss of every disk. Receipts close both, and are about 600 lines less.

Holding the answers in the runtime instead of the engine was considered, and not built. A gateway's replies for other shards would have waited for its own lanes, and the engine's simulation would not have covered it.

**The attack.** A cluster of `61cd04c` was killed under load with 2,000 epochs to replay, and upgraded. It then met new rounds on one node and on all, kills, wiped nodes, changes of lanes, resizes and a final export. In two such runs it never halted or stalled, and lost nothing.
An embedded ledger replayed 366 MB in 4.5 s without receipts, and in 2.3 s with them. The cases of a choked log, a full log, a cut embedded log and restored log disks still pass.
A hotfix was started 67 times on a cluster that had been killed under load, with two shards and four lanes. It was refused 60 times, and the old build then always started. It passed only where it changed rare events.
Five of those seven runs compared the balances, and no answered event had changed.
One hole was found: [that command waived a later replay](waiver-outlives-its-start.md).

**What is left.** Each lane checks only its own receipts. [New requests wait for all those checks](hotfix-answers-before-its-check.md). But if the nodes were killed with a batch that has none yet, a hotfix can write it and answer, before another lane finds a changed result. The earlier build then halts on that receipt,
and needs `results accept-changes`. No run on real processes showed this form. `a_hotfix_that_one_lane_refuses_leaves_no_answer_or_receipt_in_another` in `outages` stages it, by delaying one lane's reader, and is an expected failure. These cures were weighed, and none was built:

- Passing over the receipts of a build that was refused. The test shows that their answers may have left, so they would change in silence.
- Holding a receipt until all shards have done the epoch before. The test's second order gets past that, as the changed result is in a later epoch than the batch without a receipt.
- Holding all new receipts until every lane has matched those of other builds. That would be right. But only a lane's sequencer reads its receipts, so it takes a new message between nodes, and a new wait in every start.
