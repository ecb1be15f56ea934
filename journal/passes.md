# Events with scopes on several threads

**This is not in version 0.2.** It was ready only after that release was closed to new mechanisms, and lies on the branch `scopes-trial`, with its probes on `tpcc-probes`.
Before a merge it needs batch version 8, as 0.2 has taken 7. It also needs the suites `heavy` and `poison`, and a timing of the main job.

**The problem.** TPC-C on 32 warehouses finished 6,300 transactions/s on one or two cores, where PostgreSQL did 13,900 and the target was 100,000.

**Method.** An embedded ledger had its files in memory, and 22 cores of a VM whose load from other builds was 200 to 400. It was offered too much, for 5 to 12 s.
Probes timed each step between two epochs. **These are single, unverified runs, so they guide and are no rates.** The builds were optimized but incremental.

## The causes

1. **A round expected every scan to reach its count.** A look-up by last name asks for up to 1,000 rows, and finds about three. So 66 of them filled a round, and an epoch took about eleven.
2. **One thread applied and scouted everything.** Remote payments join all warehouses into one group, and an epoch of under 1,500 events has one executor anyway.
3. **The engine's thread started each scan alone,** with two allocations for each recent row, and woke a thread for it.

## What each change gained

| | load | finished a second | rounds an epoch | applying and scouting, in ms an epoch |
| --- | --- | --- | --- | --- |
| before | 227 | 5,800 | 11 | about 100 |
| a scan is expected to find 32 rows at most, rows and pages have separate budgets, and a thread takes several scans | 392 | 6,500 | 3 | 110 |
| **and passes, on eight threads** | 203 | **11,300** | 3 | 68, of which 10 commit |

The second row ran under twice the load, so its gain is not known. Four later changes were **not timed**: owners start scans and lend a round's rows on all their threads,
a pass has up to twelve threads, those spin before they sleep, and missed keys are sorted by their first 16 bytes. The steps that they shorten took 10, 4, 56 and 3 ms of an epoch's 145.

## How to use several threads

Only the last was built. The others lost on reasoning.

| option | why not |
| --- | --- |
| Run all events at once, and repeat those whose reads have changed | Every payment changes the warehouse's row, which every order reads. |
| Waves of events that do not conflict, with a commit after each | An epoch has some fifty waves, and nearly each waits for a Stock-Level or Delivery. |
| Threads take events in order, and wait for those that they conflict with | They pile up behind the long events. |
| **A graph of the declared conflicts, and an overlay of writes** | |

[Tracks](tracks.md) did this for events of 0.7 µs, and hand-overs ate the gain. An event that scans takes tens of µs. So a slice has passes only if at least one transaction in eight reads in a scope.

Each event has a fixed share of a pass's memory. With a shared budget, the threads' timing would decide which events are called, and a replay could meet a poison event earlier than the first run did.
Rounds decide where slices end, and so which large reads wait. Batches before version 7 therefore keep the old rules.

## The roofline, and what is still missed

100,000 a second leave 10 µs for each transaction. In the third row it took 88:

| step | µs | on |
| --- | --- | --- |
| four passes | 34 | eight threads, of which fewer than three were busy on average |
| waiting for the state store in three rounds | 19 | the fetch threads, mostly in RocksDB |
| lending, starting scans and taking back | 17 | mostly the engine's thread |
| loading, committing and encoding | 15 | the executor's thread |

The whole process used about 285 µs of CPU for each. So 32 cores would give about 110,000 a second if nothing were serial, and the last two rows alone allow about 31,000.
**The target is out of this design's reach.** It needs rows that stay with their executor between epochs, ordered tables in memory, and scouting an epoch while the one before runs.

Passes do nothing for a slice in which a written table is declared whole. That is so for every refund of `examples/statements`, and for the writers of an index that is not local. Statements were not profiled or timed.

**A wrong guess.** We expected the rounds to be most of the cost, and 30,000 a second from these changes. With three rounds in place of eleven, one thread still spent as long applying and scouting.
