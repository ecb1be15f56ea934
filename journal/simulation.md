# Simulating the engine, and what that found

**Problem.** The promises are about rare orders of events: a crash between a save and its upload, a
takeover while the first author's append is still in flight. Tests on real processes meet a few such
orders a minute, and cannot repeat one.

| option | for | against |
| --- | --- | --- |
| Real processes under faults only | Tests the shell too. | Slow, and a failure is gone once seen. |
| The whole node on a simulated async runtime | Tests the shell too, repeatably. | RocksDB, the Kafka client and the thread pools would all need doubles inside production code. |
| **The engine's state machines in a simulated world** | No hook in production code. Seconds of cluster time cost milliseconds. | The shell is a model, and the model can be wrong. |

**Choice.** The last, beside tests on real processes; this was reasoned. [CONTRIBUTING.md#testing](../CONTRIBUTING.md#testing)
describes it. At f18d78b, seeds 0 to 99,999 all pass: 20 days of simulated time, 96 million events and
1.9 million crashes, in 4 min 20 s and 92 CPU-minutes on a 32-core Xeon (Emerald Rapids) VM shared
with builds. At 4343ada, with the patches brought up to date, the first 2,000 seeds catch all 16 planted bugs, 12 of them by seed 11.
At 91fc97a, with guesses and the short cut, 100,000 seeds pass again, and so do 10,000 each with changes and with expiry. At 693f730
all 21 planted bugs are caught.

## Bugs in the engine

Seeds are those of the simulation's first draft, and stand for other runs now. Calvin was the first
[scheduler](schedulers.md), and was removed in 14c5d85.

| seed | symptom | cause | fixed in |
| --- | --- | --- | --- |
| 1, and 44 of the first 157 | The ledger stalled for good, most often after a restart. | A lane whose batches filled the window forgot that it had read to the log's end. The log says so only once, and a replica appends only at the end. It is now the planted bug `a-full-window-forgets-the-end`. | ed676e4 |
| 701 | An event sent after a result was seen ran before that result. | Under Calvin, a batch of only malformed events waited for no other lane, so its results left while the epoch could still take events. | de96b63 |
| 30 of 100 runs with a flawed row | Replicas wrote different rows, and no node stopped. | Under Calvin, writes never leave their shard, so no message carried them. The archive would have seen it at the next checkpoint, and stopped only some nodes. Siblings now compare a sum of their writes in every epoch. | 7f1df5d |

The guess was that recovery and conflict groups would hold the most bugs. No run has shown a wrong
result, read or checkpoint from either.

## Mistakes in the simulation

Each of these failures was traced to the simulated world, which was then corrected.

| seed | symptom | cause |
| --- | --- | --- |
| 10530 | A read was never answered. | The client kept choosing machines that had been removed. |
| 7621 | A ticket got no reply. | Its node had jumped over that epoch, which the interface allows. |
| 143 | A flawed replica stopped nobody. | It had jumped over the flawed event, so nothing differed. Such runs now forbid jumps. |
| 8333 | A result landed twice. | Forgetting the producer was modelled per partition, so a broker that had lost nothing inherited another's loss. |
| 27901, 36567, 49101 | The order log grew with no traffic. | Reads that clients had repeated were still queued. The log may now grow while new tickets are answered. |
| 7591 | The order log grew with no traffic. | An epoch of many slices was still running when the log was taken to be at rest. |
| 20051, 20690 (with `--expiry`) | The order log grew with no traffic. | The simulated operator repeated a release, because one replica still held the partition. In 20051 its publisher was paused. Every hold must now end first. |
| 6533 | The last traffic stalled. | A request of 978 lines was being answered five lines an epoch, and only whole answers counted as progress. |
| 16730 | The replicas that were left stalled. | The only healthy one took over 30 s to replay what its lost sibling had published. Replay up to a fixed epoch now counts as progress. |

One planted bug was missed at first: a publisher that trusts a partition's end for ever. It needs a
long pause in the instant between making a request and sending it, and then silence until the broker
forgets. Random pauses did not hit that in 2,000 seeds, so the simulation now aims some there.

### The verdict of a review

Those five changes were reviewed apart from the work on the engine and the simulation.

| seed | justified? | what was done |
| --- | --- | --- |
| 10530 | Yes. Only the client changed, and every read must still be answered. | Nothing. |
| 7621 | Yes, but it excused all of the node's tickets, also those of epochs that it went on to run. | Only epochs inside the checkpoint that it starts from are excused now. |
| 143 | Yes. But it is a real limit: a flaw shows only if two replicas run the event. | [guarantees.md](../docs/concepts/guarantees.md) says so. |
| 8333 | Yes. A broker's memory of a producer is its own, and a wiped one still forgets more than a real one would. | Nothing. |
| 27901 | Yes. Tickets are finite, so the wait ends. | Nothing, but see below. |

The check of rest was at first content with 1.5 s of quiet, which is less than a checkpoint interval. Asking for
12 s failed seeds 5722, 8077 and 11538 of the first 12,000, at 769de47. In 5722 a race put one empty epoch after each
checkpoint's, and its few unsaved bytes brought on the next empty checkpoint. That breaks no promise to a client, so
the longer check was left out at first. 4343ada made the engine rest, and added the longer check.

A third reader found the narrowed excuse of seed 7621 to ask for more than is promised. Another shard sends a reply
once, so one that comes while its node jumps is lost, whatever its epoch, and the client's outcome is unknown. That
failed seeds 17814 and 22467 of about 22,500, at d11e451. Now exactly those replies are excused too: sent by another
shard, and finding no process. A node still owes all those of its own shard after its checkpoint.

### A review of five later changes to tests

It was made from the code alone.

| commit | as strict as the promises? |
| --- | --- |
| 4343ada, the check of rest | Yes. It only adds a demand. |
| 50c15d3, missed replies | Yes. HTTP promises only "outcome unknown" there, and the event must still get its result. It is a little wider than it says: a reply that misses a twin's process, or one of two copies, excuses the ticket too. |
| b025811, flushed results | Yes, the assertions are the same. But no test holds the default to the documented 12 minutes. |
| 9cabd88, retired records | Yes, the assertions are the same. The case that it gave up, an offset inside a Kafka batch, has a new test. |
| 0e9c83a, a refused import | No. It asserts that the archive has no identity, which `import` never writes, so it could hardly fail, and has been removed. The promise is held by `init_leaves_no_half_made_ledger_and_never_changes_a_made_one`, and now by `mended_tables` in the independent check. |

### A review of the changes to the independent check

It was made from the code and from 13 more forgeries of a real record.

The [new `applied_once`](whose-repeat.md) (6998f10) is as strict about the ledger as the old one. It excuses only
copies that the brokers ascribe to one producer, and each must still get one result and be rejected. It is stricter in
that a producer's send in doubt no longer excuses a node's second copy of the same bytes. Twelve forgeries were caught,
and two of them joined `doctor.py`; the last is in the table.

| commit | weaker? |
| --- | --- |
| 0f24f61, operations | No. It drops two excuses for stopped nodes. It adds five operations, so a seed stands for another order of faults than before. |
| cf9684c, a fenced producer | No. A send that goes unrecorded there, and runs, fails the check. |
| 6149f81, stalls | No. The wait is the same, and a stall fails whoever is blamed. |
| f431235, separate machines | In one place: a configuration that lacked `sync_inputs` skipped the check that sources are synced. `cluster.py` now goes by its own flag. The new `--power-cuts` has a blind spot, which `cluster.py` does not share: if a send was in doubt or took over a second, a second run of its record can pass for a retry after a cut. A real retry leaves the same record, so this is only documented. |

### The last 100,000 seeds

Seed 25050 found that reads could choke. With tiny batches they were served more slowly than
their clients asked again, so the queue filled with repeats, and every answer came too late. The newest are now served first.
Seeds 34665 and 51699 found that two shards replaying together crawled if relays were in use: a relay passes on only the first
copy of any data, so each hop waited for a timer. Data that was asked for before it was made is now sent straight to the asker.
In seed 68354 a node caught up slowly for a like reason: it guessed which replica had sent relayed data, and asked a dead one.
Seed 91129, the only failure of the next 100,000, did so without relays: the dead replica had been furthest ahead, so it was
always asked first. A replica that does not answer now goes to the back.

## Losing a replica

With 4 shards of 2 replicas, the usual timeouts, up to 8 ms for each trip to Kafka and 1 ms for each
hop, one replica was killed, paused, split off or cut off from Kafka or the store, and later brought
back. Over 400 seeds at f4645a6, a run's longest wait for a committed result was 70 ms at the median,
149 ms at the 99th percentile and 170 ms at worst, in simulated time. The worst case is a lane's author
that can reach its sibling but not Kafka: it announces a batch, and the sibling gives that 100 ms.

## Seed 16053: a small node waited for a large one's checkpoint
With no traffic left, the order log still grew every 10 s. Lane 0's home calls an early checkpoint by its *own* bound on memory. Another node had
far less, and held its queued reads back until each regular one. A node that is over its bound now asks for a checkpoint (a6b54bf), and the seed passes.
