# One setting bounds a node, and the cache pays for it

**Problem.** `memory_mib` was a target. With 1,024, a node took 1,841 MiB while it cleared a backlog.

All figures are single runs on a 32-core Xeon (Emerald Rapids) VM shared with builds, at a load average of 50 to 90.
The peak is the kernel's own `VmHWM`. Each run has 30M aged entries, starts its nodes on 30 s of backlog while the load
goes on, and has them write new bases. In those with four nodes, one also loses its disk.

## What held it

`heaptrack`, at the peak of one node with 64 source partitions, in MiB:

| results | rows since the stored checkpoint | events read from sources | read cache | epochs in flight | sorted delta | RocksDB |
| --- | --- | --- | --- | --- | --- | --- |
| 364 | 408 | 302 | 150 | 95 | 58 | 59 |

The first two were meant to stay under 341 together. But a checkpoint stopped counting once it was complete, and kept its
results until it was stored, and half a second longer. Eight epochs of 32,768 events went on after the bound was reached.
And each source partition had buffers of a fixed size.

## Options

| option | one node, 1M wallets | 2 shards of 2, 4M wallets |
| --- | --- | --- |
| before (`82305b4`), at 1,024 | 1,841 | |
| buffers sized by the memory, results dropped once uploaded, and a cache that gives way | 1,038 and 1,089 | |
| also without huge pages | 992 | |
| also a smaller share for what is unsaved, and for epochs in flight | 889 | 1,021 |
| also the engine waits while the cache shrinks | | 948; at 2,048, it took 2,036 |
| **also more headroom, and freeing before the engine goes on** | | **920; at 2,048, it took 1,953** |

The rows between the first and the last were not committed by themselves. The test of the bound sets 768: its node took
1,272 MiB before, and 659 after.

Shares alone were not tried to the end. The allocators' waste cannot be foreseen, and shares small enough for every worst case at
once would leave the cache idle memory that it may not use. Holding back new events by the process's size was reasoned away: that
size need not fall when nothing runs, so the ledger could stop for good. The engine's wait ends when the cache has shrunk.

**The cost** is speed when memory is short. At 1,024, those four nodes' caches fell to their floor of 64 MiB, the wallets no
longer fitted, and the backlog was still there when the load ended. At 2,048 it was cleared 14 s after the nodes started.
At 6,000, a backlog of 20 s at 200,000 events/s was gone by second 34 to 36 of the load, twice before (`fca2af3`) and twice after (`47613f7`).

With 1,536, the nodes took at most 1,268 through an export and a resize from 2 to 4 shards and back, at 100,000 events/s. The
export's own process took 471. `chaos --changes --seed 71 --rate 10000` passed at that commit, with every fault.

**Reads that waited** were missed. In an outage of the archive a node grew by 8 MiB a minute, which is what eight clients' tries of
1,000 keys come to. Each lane kept 4,096 reads, whatever their size. Dropping a read when its client gives up would take a new
message, which could be lost. So the oldest go once they fill a sixty-fourth of the memory, and the same trial is then flat.

**The wrong guess** was that the cache held most of it. At the peak it had a third of its share.

## Large rows outran the gauge

With a bound of 1,024 MiB, the heavy test of many large reads peaked at 902 to 1,018. Sampled every 5 ms, the
node's size was a sawtooth. Freed memory that the allocator kept grew by 1.5 to 2.5 MiB a millisecond, so the 256 MiB of headroom
lasted about as long as the 100 ms between two measurements. The cache had nothing to do with it: it was at its floor.

Now the nearer the process is to its high mark, the sooner it looks again, down to 6 ms. A second peak came from sorting a spilled
checkpoint, which paged in 400 MiB of rows only to read the keys that lay among them. Keys now have blocks of their own.

That test then peaked at 810 to 867 MiB in four runs, on a shared machine at a load average of 80 to 170. It took 48 to 71 s,
against 37 to 79 before. Two more runs failed, both in the same seconds, when the whole machine
stood still and their last reads timed out. The bound is still kept by measuring, and not by the kernel.

## One legal request killed a node at every replay

**Problem.** At `9f36eb2`, a request of 255 KB took a node with `memory_mib = 512` past 2,844 MiB. Its 8,000 events each credited 10,000 new
accounts, and came after small ones, so they filled two epochs. [Slices](oversized-epochs.md) bounded what ran at once, and keys and rows went to
disk. But each row kept a cell and an index entry until the checkpoint, which can only follow a whole epoch, and sorting them took as much again.

**How it got past the tests.** It was known, and listed as not promised. The heavy test *read* millions of keys and wrote few, and only with 1,024 MiB.

Only the last option was built.

| option | verdict |
| --- | --- |
| Declare events before they are ordered, and cut batches by their keys | It puts the application before the fsync on every event's path, and an event that crashes it would be in no log to be named by. |
| Reject the events past a number of keys in an epoch | An event's result would depend on its neighbours. |
| Put off those events to later epochs | Checkpoints would have to hold a backlog, and a lane's batches would no longer be its epochs. |
| Map the cells and the index from a file | Every row would cost a page fault at a random place. |
| Keep sorted runs of our own, and look rows up in them | That needs filters and compaction, which RocksDB has. |
| **Flush the generation into the state store** (`a0f42de`) | Chosen. |

A flush happens where tables can move too: while no loan has cells, which now includes the moment between two slices of an epoch without a plan.
The node keeps a sorted copy on disk, and merges those copies into the checkpoint's part, which is the same bytes as a roomy replica's. The disk's
label names no checkpoint meanwhile, so a restart restores it from nothing. That is the price, and only a burst pays it.

The largest event takes about 300 MiB, so a node refuses to start with less than 512. The limits on an event are unchanged. Tests that need tiny
buffers set `allow_exceeding_memory`.

### Relatives

These were found by reading, and fixed before they were measured.

- A replay unpacked all that one read of the order log gave, and 4 MiB of compressed batches can be gigabytes. It now unpacks 1 MiB at a time.
  Batches that wait to run were bounded in number only.
- Each source partition could overshoot its buffer by a cut of 16 MiB. Now a full lane pauses all its partitions, and a cut that arrives paused is
  dropped if it is large.
- Eight half-read batches and any number of waiting cuts could each keep a Zstandard window of 128 MiB. Now only the one running cut has so large a
  window. A batch of gigabytes from Zstandard's levels above 19 therefore takes quadratic time. Messages of the old formats may expand to 64 MiB, and not 1 GiB.
- An owner could hold a loan and a return of 64 MiB for every executor at once. Such payloads, and such answers to reads, are now spilled.

### Numbers

The highest `VmHWM` of any node in MiB, with `memory_mib = 512`, which allows 640. Each is a single run on 4 cores of a busy machine.

| burst | embedded | cluster |
| --- | --- | --- |
| the reported request: 80 million new rows | 546, in 342 s | |
| 16 requests at once, of 16 million new rows in all | 446 | |
| 16 million new rows through Kafka | | 536 on 2 shards |
| a resident table of 3 million rows, rewritten five times | 491 | |
| events that each read and write 63 MiB | 470 | 557 on 2 shards |
| the same, with all rows in one slot | 538 | 459 on 2 shards |
| eight of those in one epoch, among small events | | 537 on 8 shards |
| 40 readers of up to 62 MiB each | 509 | 578 on 8 shards |
| 100 clients that post bodies of 7 MiB | 302 | |
| Kafka batches of 10 to 20 KB that expand to 300 MB, on 8 partitions; their replay | | 409; 366 on 1 shard |

**The wrong guess** was that flushing would cost little time. Once the table's filters outgrew RocksDB's cache, each new row read a dozen filter
blocks, one key at a time, and half of the rows took over four minutes. An epoch without a plan now reserves each slice's rows in the order of their keys,
and several threads fetch them.

**What catches its kind now.** The engine's simulation flushes in the seeds that have tiny bounds. The `heavy` test has two cases at 512 MiB: ten million
new rows with a kill of every node in their midst, and the largest events.
