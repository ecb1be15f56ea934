# What an epoch costs whatever its size, and what held the posted path back

**The problem.** A node paid some milliseconds of CPU for every epoch, however small, and an idle cluster of four nodes and three log servers
took a fifth of a core. Posted events also stopped scaling long before a 32-core machine was busy.

The runs in the tables here were not verified against the serial model, and their events were posted. They only chose a direction.

## Where the posted path stopped

These ran on a 32-core AMD EPYC VM with 20 million wallets and the prebuilt RocksDB, once each for about 20 s, with 1% or less stolen.
The load generator was on the same machine and recorded what it sent. CPU is in cores.

| at `7d1daa7`, with `16116ec` to `b95c811` | offered | results/s | nodes' CPU | the engine's thread | p99, ms |
| --- | --- | --- | --- | --- | --- |
| embedded | 1,000,000 | 850,000 | 6.7 | 0.63 | fell behind |
| embedded | 1,500,000 | 820,000 | 6.5 | 0.59 | fell behind |
| 2 × 2 | 600,000 | 599,000 | 13.2 | 0.77 | 163 |
| 2 × 2 | 1,000,000 | 865,000 | 19.4 | 0.80 | fell behind |

We had expected the limit to be in HTTP, the cut, or the log's copies. All of the embedded ledger's I/O threads took 0.55 µs an event and its log 0.25,
so we changed none of that. There were three other causes.

- **On one shard, epochs did not overlap.** An epoch of 16,000 events took 19.5 ms from lending to return, and the next could not lend before that.
  [Row forwarding](the-short-cut.md) was off for one shard, because it was built to save hops. `6672c3d` turns it on, so the owner lends and takes back while
  the executor runs. Finding the common rows had taken about a tenth of the engine's thread in a cluster, and is now shared among the owner's threads.
- **Half of the engine's time in the cluster went to zeroing fresh pages.** The thread that [touches memory ahead](fresh-memory.md) asked for blocks just under
  the allocator's chunk of 32 MiB. The allocator rounded them up and added a header, so each took two chunks, and the second was never touched.
  The addresses of the page faults showed it. `f2bfd7b` asks for 31 MiB. `c02f155` removed another source of fresh pages at about the same time.
- **The load generator** had 64 clients for a stream, which allow 64,000 events in flight. At 900,000 events/s in one stream that is 71 ms, so it would
  have capped a rate that is held at 150 ms. `b95c811` gives it 256.

These changes were not timed one by one. With all of them, the embedded ledger topped out at 1,070,000 to 1,130,000 events/s in the runs for
[strands](strands.md), which had 10 million wallets and their data in memory. **That misses the goal of 1,500,000.** [benchmarks.md](runs/benchmarks-quorum-log.md) has the current figures.

## Wake-ups and requests

These ran on a shared 32-core VM that was heavily overloaded, with 2 × 2 nodes, three log servers, 2 million wallets and the data in memory.
The counts are reliable there. The CPU times are only a guide.

| idle, all processes of a role | CPU before | after | wake-ups a second before | after |
| --- | --- | --- | --- | --- |
| three log servers | 11 to 14% of a core | 4 to 5% | 2,000 | 440 to 520 |
| four nodes | 2.5 to 4.2% | 1.3 to 2.5% | 200 | 200 |

Log servers now rest between heartbeats once nothing has happened for 3 s (`ffd469a`), and any record ends that. Most of what is left is probably openraft's own
heartbeat for each lane. A node no longer touches memory ahead while it uses no CPU.

| tried, at 10,000 events/s | outcome |
| --- | --- |
| **A follower learns of a commit with the next entry,** or after 15 ms (`8cadf20`) | A lane's append takes 8 messages, and not 12. The log servers' I/O threads took 34 and 41% of a core, against 45 and 50%, run in turn. A node that reads from a follower waits up to 15 ms longer. |
| **Workers wake in last-in, first-out order, and nobody yields before sleeping** (`16116ec`) | The channel's `sched_yield` calls were 3% of the cluster's samples. We could not measure the whole gain above the noise. |
| One I/O thread in each node and log server | It halves those threads' wake-ups, and saved only 10 to 15% of their CPU. One thread would also cap a large node, so we left them. |
| Other Zstandard parameters for the order log | Level 1 makes 51 bytes of an event's 156. A longer least match and smaller tables were within 1% or worse. About 30 bytes are random ids and amounts (reasoned). |

**A wrong guess.** We took the fixed cost for wake-ups. It is mostly many small steps on cold caches, for each of 8 lanes: a node still wakes about 45 times an
epoch and pays about 2 ms, and more than half of that is in its I/O threads.

## What is left

- At that ceiling, an epoch that has run waits about 2 ms of 14.5 for the engine's thread, which reads its inputs only after it has asked for a fetch. Reading them after
  each of the owner's steps might gain some percent. It would also delay lending in small epochs, and we had no measurement of either, so we did not build it.
- Fewer lanes on a small cluster would remove more than anything above. A ledger's lanes are fixed when it is created.
- The embedded log is not compressed. At 1,500,000 events/s it would write 235 MB/s, and that VM's disk synced 344.
- The engine's thread still copies and hashes each batch, and each request and reply that crosses the mesh. None of that was among its largest costs.
