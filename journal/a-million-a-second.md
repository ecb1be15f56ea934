# Past a million events a second on one server

**Problem.** With [the new row storage](images.md) an embedded ledger topped out at about 1,100,000 events/s, and the goal is 1,300,000 held. Two things were about equally in the way.
The largest [strand](strands.md) ran for most of each epoch, and the engine's thread was busy for the rest.

**Method.** We timed each step of the engine's thread, and each stage of an epoch, with probes that were never merged. All runs posted the standard load on 40M wallets, and
**none on this page was verified.** "Shared" is a 32-core AMD EPYC (Zen 5) VM on which others were building and testing. "Quiet" is a 32-core AMD EPYC (Zen 3) VM that ran nothing
else, and waited under 5 s for its host in each minute. [The runs that count](runs/benchmarks-one-home.md) came later.

## Several executors on a shard, in place of strands

Each strand read all of its executor's transactions, and passed over those of the others. The last then joined their outcomes. We had rejected the plainer way, in which the planner
makes several executors of one shard, because it changes the protocol and each executor needs slices of its own.

Both were true, and neither cost much. A payload's name now holds an executor's number where it held a shard's, and a ledger has at least four executors. Everything else is what a larger ledger does anyway. Dealing, passing over,
joining and giving up are gone, which is 320 lines, and with them the rule that a strand must guess when a serial run would have ended its slice. A node runs one executor at a time for each 512 MiB of its memory,
as each may come to the largest legal event.

| shared machine, 16 cores, one run each | executing, µs of CPU an event |
| --- | --- |
| strands (`8287bdd`) | 1.74 |
| executors (`66c2339`) | 1.52 |

A ledger of four shards or more now has one executor on each, where it had up to four strands. With every event in a group of its own, that still allows over 3,000,000 events/s (inferred).

## The planner cuts the loans, in place of the owner's threads

The owner's eight threads took 1.9 µs of CPU an event, and gave a speed-up of under two. Each thread picked its own rows out of lists that all of them shared, so every
cache line went to every core. Finding the rows that two epochs both use took 0.45 µs by itself.

The planner already sorts an executor's rows by shard. It now sorts them by *range,* of which one shard has eight, and each range has loans of its own (`d536821`). So a thread reads and writes only its own bytes. The code that
dealt keys out and merged the answers is gone, as is the second way to write a loan, and reserving in steps. Finding the common rows takes 0.12 µs.

| ranges; threads, on the quiet machine | top rate | the engine's thread is busy, ns an event | the owner's other threads, µs |
| --- | --- | --- | --- |
| 4; 4 | 1,533,000 | 598 | 1.15 |
| **8; 8** | 1,560,000 | 521 | 1.44 |
| 16; 16 (`55f2398`) | 1,536,000 | 519 | 1.78 |

Two shards have four ranges each, and three have two. More would take more messages between them. A larger ledger has one range on each shard, and no such threads.

**What is left there is the machine's.** A row takes two misses of the cache and of the TLB to lend, and two to take back. Each cost about 45 ns however many were asked for at once, where a test program that did nothing else got 12.
Remembering where a row was found would save one of them, and only if its length has not changed: about 70 ns an event, so it was not built.

## Keys travel with their events

That left the largest group, which is 38% of an epoch, as the limit. Its executor declared each event again, sorted the keys, and checked them against a digest. Now the sequencer sends the keys along (`eb3a3aa`).

| shared machine, run by run | executing, µs of CPU an event | top rate |
| --- | --- | --- |
| declared again | 1.62; 1.68; 1.56 | 1,396,000; 1,311,000 |
| **sent along** | 1.34; 1.39 | 1,397,000, with the engine's thread now 95% busy |

We had rejected this too, [for its bytes](key-order.md). A Tallyway event grows from about 50 to 95 on the one hop to its executor, which is a sixth more on the mesh in all (inferred). But an epoch without a plan already
sent its keys, so there is now one way to name the rows of a later slice, and not two. A large batch is also dealt out to its executors by a job, which took 57 ns an event off the engine's thread.

## The embedded order log is compressed

Runs of 15 s then held 1,300,000 events/s on the quiet machine, with p99s of 82 to 96 ms and 7.2 to 7.6 µs an event. **A run of 60 s fell behind,** and its batches took 17 ms to sync where they had taken 5.
The ledger was writing 330 bytes an event, or 430 MB/s, which is what [these disks sustain](one-shared-disk.md). Half of that was the order log, which only a cluster compressed.
The embedded one now does too, at a quicker level, since it keeps only one copy: 82 bytes an event for 0.27 µs, where the cluster's level gives 52 for 0.44.

## What limits it now

At the top rate the largest group runs for 9.0 ms of each epoch's 10.2, at 1.5 µs an event. The same code takes 0.86 µs on a core whose sibling thread is idle, and its profile is flat.
So the next step is to run that group on several cores, though [on 16 shards](runs/benchmarks-scale.md) another limit is close behind. These are the ways that we saw.

| way | what stays serial, of today's 38% (reasoned) |
| --- | --- |
| Run what comes before and after the group's core in phases of their own | 29%. Busy merchants meet the FX positions all through an epoch. |
| Unpack events ahead, and write outcomes afterwards | about 30%, and it also helps a load that is all one chain |
| Threads that wait for each other at every edge between them | 15 to 20%, but they must spin, and a job would no longer run by itself |

## Wrong guesses

- That more ranges would shorten the engine's thread. It waits for the slowest of its helpers, and on these VMs one of them is always 1.7 times slower than the rest.
- That one thread could do the owner's work once it was cheaper. It took 1.7 µs an event, and the misses alone are 0.7.
- That the C library's AVX-512 copies stalled short loads. Switching them off changed nothing that we could see.

## Revisited: the largest group runs on several cores

The third of those ways [was built](tracks.md). It helps where the group is most of an epoch, and did not raise the standard load's rate.
