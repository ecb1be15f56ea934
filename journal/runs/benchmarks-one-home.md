# Benchmarks on one server, after rows got one home

These runs ask what one machine does now that [resident tables have left RocksDB](../images.md), [inserted tables have a short path](../inserted-tables.md) and
[a shard has several executors](../a-million-a-second.md). [docs/reference/benchmarks.md](../../docs/reference/benchmarks.md) describes the load and defines the terms. Times are in ms.

| goal | reached | commit |
| --- | --- | --- |
| **embedded, posted** | | |
| 1,300,000 events/s held for 60 s | **in two runs of three,** with p99s of 125 and 107. The first run had 434 | `f5463d6` |
| | **in two of three** [later ones](#against-9f36eb2), with 128 and 114. The first had 1,499 | `3a2b80e` |
| at most 7.5 µs of CPU an event there | **in one run of three:** 8.23, 8.01 and 7.17 | `f5463d6` |
| | **no:** 9.20, 8.52 and 8.42 | `3a2b80e` |
| toward 1,500,000 and 5 µs | 1,500,000 had a p99 of 99 for 8 s, unverified. **No run came under 5.8 µs** | `f5463d6` |
| at 500,000/s, the sixth minute costs within a tenth of the first | **no:** 23% more. [That run](#six-minutes) was held, with a p99 of 45. [An earlier one](#measured-earlier) was not | `3a2b80e` |
| from the third minute on, memory grows by at most 5 bytes an event | **no:** 13. It was 18 at `89797f3` | `3a2b80e` |
| **2 shards of 2, and three log servers** | | |
| 1,000,000 posted events/s held | **no.** It kept up, with a p99 of 220. 800,000 was held, with 60 | `f5463d6` |
| 500,000/s held through Kafka, with unsynced sources | yes, with a p99 of 96, in one run | `f5463d6` |
| the rate with fsynced sources | **none was held.** The p99 was 199 at 250,000/s, and 153 at 100,000/s | `f5463d6` |
| five minutes at 250,000/s through Kafka with no second's p99 over 150, while a node is paused or wiped | yes, in one run. The worst second had 115 | `f5463d6` |
| at most 350 bytes written for an event at its end | **no:** 420 in the last 100 s. It was 644 at `9f36eb2`, at another rate | `f5463d6` |
| **with 100 million entries** | | |
| results within 3 s of a restart of every node | **only just:** none came for 3.0 s, and the slowest events took 3.5 s | `89797f3` |
| replay at 1,000,000 events/s | **no:** 580,000 | `89797f3` |
| **size** | | |
| the engine and `state` under 13,900 lines, and the engine under 10,000 | **no:** their `src` folders have 14,016, and the engine's has 10,259 | `f5463d6` |

**The machine** was one AMD EPYC (Zen 3) VM with 32 cores and one virtual disk. It ran every process, the load generator included, and nothing else. The binary was a release build of `f5463d6`, unless a section names another.
The starting tables and the load's recording were in `/dev/shm`, and the ledger on the disk. All runs had the standard load on 40M wallets, with checkpoints running.
Posted events came in JSON, in batches of at most 1,000 lines, each with an `Idempotency-Key`.

A script of our own ran `serve` or `local up`, `bench` and `verify`, and sampled `/proc`. These commands make the same runs, but for the faults and the samples:

```sh
scripts/benchmark.sh --warmup 10 --embedded --rate 1300000
scripts/benchmark.sh --warmup 10 --shards 2 --brokers 0 --rate 1000000
scripts/benchmark.sh --warmup 15 --shards 2 --unsynced-sources --rate 500000
scripts/benchmark.sh --warmup 15 --shards 2 --rate 250000
```

## Every run of `f5463d6`

Each run had a fresh ledger, except the last, which followed the one above it. **`verify` passed on every ledger:** 536 million results in all, and the final tables.
The numbers in the first column give the order of the runs. "Fsync" is the mean time of a synced write of 4 KiB, just before the run and just after it. It was not timed under load.

| | ledger | events | events/s | seconds | held | p50 | p99 | worst second | seconds over 150 | longest wait | fsync | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | embedded | posted | 1,300,000 | 60 | **no** | 105 | 434 | 463 | 29 | 61 | 0.2; 0.5 | 0.07% |
| 3 | embedded | posted | 1,300,000 | 60 | yes | 81 | 125 | 173 | 1 | 59 | 0.2; 0.4 | 0.04% |
| 7 | embedded | posted | 1,300,000 | 60 | yes | 68 | 107 | 140 | 0 | 41 | 0.2; 0.3 | 0.01% |
| 2 | 2 shards, no Kafka | posted; 4.2% hedged | 1,000,000 | 60 | **no** | 60 | 220 | 276 | 9 | 168 | 0.3; 0.7 | 0.36% |
| 5 | 2 shards, no Kafka | posted; 1.2% hedged | 800,000 | 60 | yes | 39 | 60 | 75 | 0 | 50 | 0.2; 0.3 | 0.31% |
| 4 | 2 shards, three brokers | through Kafka, unsynced | 500,000 | 60 | yes | 57 | 96 | 124 | 0 | 74 | 0.4; 0.5 | 0.47% |
| 6 | 2 shards, three brokers, with faults | through Kafka, unsynced | 250,000 | 300 | yes | 38 | 61 | 115 | 0 | 89 | 0.3; 0.5 | 0.03% |
| 8 | 2 shards, three brokers | through Kafka, fsynced | 250,000 | 60 | **no** | 120 | 199 | 239 | 60 | 175 | 0.3; 0.4 | 0.02% |
| 9 | 2 shards, three brokers | through Kafka, fsynced | 100,000 | 15 | **no** | 96 | 153 | 177 | 5 | 139 | 0.3 after | 0.01% |

Here is what the same runs used. CPU is in µs an event, and bytes are those that the system counted as written, for each event. Each figure covers all processes of its kind, so the nodes' count both replicas.

| | CPU: nodes | log servers | brokers | S3 | load | bytes: nodes | log servers | S3 | brokers | the nodes' peak MiB | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 8.23 | | | | 2.16 | 237 | | | | 7,404 | 58% |
| 3 | 8.01 | | | | 1.88 | 240 | | | | 7,331 | 60% |
| 7 | 7.17 | | | | 1.67 | 238 | | | | 7,056 | 64% |
| 2 | 18.6 | 1.8 | | 0.8 | 2.3 | 155 | 158 | 80 | | 24,326 | 26% |
| 5 | 17.7 | 2.0 | | 0.6 | 2.0 | 148 | 161 | 79 | | 22,955 | 43% |
| 4 | 20.8 | 2.9 | 19.8 | 0.7 | 2.2 | 142 | 169 | 86 | 496 | 19,206 | 24% |
| 6 | 24.2, across a node's restart | 5.1 | 38.7 | 0.8 | 2.5 | see below | 186 | 86 | 523 | 18,559 | 42% |
| 8 | 21.3 | 4.8 | 18.8 | 0.7 | 1.9 | 118 | 183 | 86 | 533 | 14,863 | 60% |
| 9 | 31.3 | 10.8 | 46.4 | 0.8 | 2.6 | 151 | 228 | 124 | 650 | 15,038 | 68% |

**1,300,000 events/s is at the embedded ledger's edge.** Run 1 finished 1,294,000 a second, and its worst second in each ten rose steadily: 96, 155, 177, 205, 212 and 463. The load generator's own CPU for an event fell from run to run
along with the ledger's, so we infer that the host's cores were slower at first. These runs end after 91 million events, which is about where [the first merge of checkpoint layers](#measured-earlier) begins. They say nothing about an older ledger.

**Run 2 was at its worst early.** The worst second in each ten was 276, 251, 148, 130, 160 and 138. We did not find out why, and tried no rate between 800,000 and 1,000,000.

**With fsynced sources the time is Kafka's.** Three brokers share the one disk, and their p99 until an event was acknowledged was 182 in run 8 and 139 in run 9. With unsynced sources it was 36 in run 4, and 23 in run 6.

**In run 6** a node was paused from second 65 to 75. At second 135 a node of the other shard was killed and its disk wiped. It was started at 140, and was back at 150. The worst second was in those ten.
The nodes, log servers and S3 server wrote 116, 186 and 85 bytes an event in the first minute, 149, 186 and 85 in the last 100 s, and 178, 186 and 87 in the last minute. [fewer-bytes.md](../fewer-bytes.md#revisited-433-bytes-an-event-and-not-350) says what would save more.

The nodes logged 0 to 14 warnings or errors in a run, whose text we did not keep.

**A first comparison with `9f36eb2` failed.** It ran in turn with `f5463d6`, three times at 1,300,000 events/s, but our script could not read its older report, and no figure was kept. [The second](#against-9f36eb2) is below.
[An earlier run](../inserted-tables.md#on-a-machine-of-its-own) of `9f36eb2` on a 32-core EPYC VM held 900,000 posted events/s, verified, with a p99 of 125, at 9.3 µs an event and 9,775 MiB.

## Against `9f36eb2`

This section and the next two are of `3a2b80e`, which has [tracks](../tracks.md), on another VM of the same kind. The ledger was embedded and fresh in each run, and events were posted.
The two commits took turns at 1,300,000 events/s for 60 s, in this order. Sending was to stop once an event had waited 30 s.

| commit | held | results/s | p50 | p99 | worst second | µs of CPU an event: node; load | bytes an event | peak MiB | fsync | stolen | verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9f36eb2` | **no** | 965,000 | 11,469 | 28,049 | 29,622 | 10.31; 2.72 | 355 | 10,958 | 0.3; 1.3 | 0.06% | yes |
| `3a2b80e` | **no** | 1,277,000 | 94 | 1,499 | 1,638 | 9.20; 2.20 | 240 | 7,319 | 0.2; 0.3 | 0.13% | yes |
| `9f36eb2` | **no** | 1,109,000 | 6,783 | 17,039 | 18,874 | 8.30; 1.91 | 361 | 11,759 | 0.2; 0.4 | 0.01% | **no** |
| `3a2b80e` | yes | 1,300,000 | 78 | 128 | 166 | 8.52; 1.92 | 239 | 7,149 | 0.2; 0.4 | 0.04% | yes |
| `9f36eb2` | **no** | 1,085,000 | 8,159 | 19,137 | 21,234 | 8.54; 1.98 | 361 | 11,529 | 0.2; 0.6 | 0.02% | **no** |
| `3a2b80e` | yes | 1,300,000 | 76 | 114 | 135 | 8.42; 1.90 | 239 | 7,086 | 0.3; 0.4 | 0.03% | yes |

**The new commit finishes at least a sixth more events, with a third fewer bytes written and a third less memory, but an event takes no less CPU:** the medians are 8.52 and 8.54 µs.
`9f36eb2` was overloaded throughout, so its figures are not those of a rate that it can hold. In its first run the load generator was itself late, with a p99 of 1 s, and stopped a second early.

The first run of `3a2b80e` had these worst seconds in each ten: 130, 120, 122, 190, 881 and 1,638. As at `f5463d6`, the run that failed is the one in which the load generator, too, took the most CPU.
`3a2b80e` took more CPU than `f5463d6` in every run. The two did not run on one VM, so we cannot say whether that is the code.

**Two runs of `9f36eb2` are not verified.** `verify` failed when it asked for the final tables, because the ledger's process no longer answered. Six ledgers were being verified at once with 8 GiB of disk free.
We suspect that the disk filled, but did not keep those processes' logs.

## Six minutes

`3a2b80e` took 500,000 posted events/s for 360 s, in one run. **It was held and verified,** with a p50 of 24 and a p99 of 45. One second passed 150: second 44 had 160. The fsync took 0.2 before and 0.3 after, and 0.01% of the time was stolen.

| minute | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| µs of CPU an event, in each half | 8.0, 8.3 | 9.3, 9.2 | 8.8, 8.8 | 10.6, 10.2 | 11.2, 10.8 | 10.7, 9.4 |
| MiB at its end | 5,931 | 6,156 | 6,494 | 7,027 | 7,238 | 7,618 |
| the worst second's p99 | 160 | 66 | 55 | 55 | 60 | 61 |
| MiB/s written to the disk | 118 | 120 | 115 | 143 | 143 | 126 |
| the highest `disk_busy_percent` | 10 | 9 | 9 | 12 | 13 | 26 |

**The cost is not flat.** The last minute took 23% more CPU than the first, and from the third minute on memory grew by 13 bytes an event, of which the duplicate check's filter explains about 3.
The first merge of checkpoint layers began at second 178. It is less than a third of the last minute's rise:

| threads, in µs an event | minute 1 | 3 | 5 | 6 |
| --- | --- | --- | --- | --- |
| the engine's | 0.83 | 0.82 | 0.85 | 0.83 |
| owners and jobs | 3.91 | 4.00 | 4.43 | 4.39 |
| HTTP and the order log | 1.21 | 1.33 | 1.48 | 1.40 |
| checkpoints, ingesting and images | 1.00 | 1.30 | 1.93 | 1.51 |
| fetching | 0.05 | 0.11 | 0.19 | 0.26 |
| merging layers | 0 | 0.05 | 1.07 | 0.54 |

Threads that ended between two readings are left out, which is about 1.1 µs in each column.

**The stall of [the earlier run](#measured-earlier) did not come back, so its cause is still unknown.** The code that merges layers and shares the disk is the same in both, so we do not count it as mended.
This time the node's status, its threads and the kernel's counters were read four times a second, and nothing was near a limit. The node never applied backpressure, logged no warning or slow epoch, and had at most 325 MiB unsaved.
The disk was busy for 14 to 17% of each minute, at most 10 MiB of pages were dirty, and tasks waited for memory under 1% of the time. The load generator's lag had a p99 of 3. In second 44 up to 28,000 events were queued, but none of these readings stood out.

## Contended loads

These are one run each of `3a2b80e`, with `--load` and `--seconds 30 --warmup 5`. **All three were verified.** The fsync took 0.2 to 0.4, and at most 0.01% of the time was stolen. Thirty seconds are too few to call a rate held.

| load | events/s | results/s | p50 | p99 | worst second | µs of CPU an event | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `zipf-wallets` | 1,000,000 | 999,000 | 43 | 77 | 92 | 7.71 | 70% |
| `one-group` | 750,000 | 750,000 | 45 | 76 | 84 | 6.21 | 82% |
| `all-fx` | 750,000 | **693,000: it fell behind** | 741 | 3,785 | 3,834 | 7.46 | 80% |

## Rate against cores

![The rate of an embedded ledger against its cores](plots/rate-by-cores.svg)

The embedded ledger was confined to some of the VM's cores, and the load to the others. With 32, they shared all of them. Two ledgers took the rates in turn, one on 32 and 16 cores and the other on 1 to 8.
**These are probes of 8 s, and were not verified, so none is a held rate.** Every probe stayed under 150, so the last of each row is not a limit either. Under 0.05% of the time was stolen.

| cores | events/s: p99; µs of CPU an event | | |
| --- | --- | --- | --- |
| 1 | 70,000: 21; 12.0 | 91,000: 18; 7.3 | **118,000:** 29; 8.3 |
| 2 | 170,000: 19; 6.7 | 220,000: 42; 6.3 | **290,000:** 96; 5.8 |
| 4 | 370,000: 20; 6.0 | 460,000: 27; 5.9 | **580,000:** 103; 5.8 |
| 8 | 720,000: 42; 6.6 | 860,000: 48; 6.4 | **1,030,000:** 78; 6.2 |
| 16 | 1,100,000: 79; 6.7 | 1,260,000: 104; 7.2 | **1,450,000:** 135; 7.1 |
| 32 | 1,400,000: 89; 6.8 | **1,500,000:** 99; 6.9 | |

Up to 8 cores, each took 118,000 to 145,000 events/s. Beyond 16 we expect little gain, as [the largest group runs on one core](../a-million-a-second.md#what-limits-it-now).
Short probes flatter: on 32 cores they passed 1,500,000, where a minute at 1,300,000 failed once in three.

## CPU by stage

These are µs an event, for an embedded ledger with posted events. **Neither run was verified, and they are not alike.** *Before* is an earlier profile of `9f36eb2` with probes, on another 32-core EPYC VM, at 800,000 events/s.
*After* is `f5463d6` at 700,000/s for 20 s, with a p99 of 38 and no stolen time, from each thread's CPU time, read four times a second.

| stage | before, 5 to 30 s | before, 100 to 135 s | after, 5 to 25 s |
| --- | --- | --- | --- |
| the engine's and the owner's threads | 2.4 | 2.4 | 1.92, of which the engine's is 0.65 |
| fetching, which is the duplicate check | 0.3 | 0.4 | 0.04 |
| declaring, planning and answering | 1.15 | 1.2 | 1.35 |
| executing | 1.2 | 1.2 | 1.15 |
| HTTP and the order log | 0.7 | 0.8 | 0.98, now with compression |
| sorting, uploading and ingesting | 2.5 | 2.9 | 0.64, and most of the rest below |
| images | | | 0.20 |
| RocksDB's compaction | 0.1 | 2.1 | 0 |
| merging checkpoint layers | 0 | 1.2 | 0 |
| the rest | 0.35 | 0.3 | 1.03 |
| **all** | **8.7** | **12.5** | **7.31** |

The rest, in the last column, is threads that ended between two readings. Checkpoints start such threads to sort and ingest, so we infer that storage takes about 1.9 µs in all, where it took 2.6 in a young ledger.
An older ledger was not profiled at `f5463d6`, but [was at `3a2b80e`](#six-minutes). At `7126e64` it took [8.64 µs at first and 8.97 after two minutes](../images.md#what-we-measured), at 500,000/s.

## Measured earlier

These ran at `89797f3`, on a 32-core EPYC VM of their own, at 500,000 posted events/s, and were verified. **Only the first was [repeated](#six-minutes).** The engine has changed since, and the merging of layers has not.
[inserted-tables.md](../inserted-tables.md#cheaper-merges-and-six-minutes-again) has them in full.

| run | result |
| --- | --- |
| embedded, for six minutes | About 8.1 µs an event for three minutes, 10.1 to 11.4 in the next two, and 9.0 in the last. Memory went from 5,980 MiB after a minute to 8,206. **It kept up, but was not held:** 30 seconds had a p99 over 150, and the run's was 8,200 |
| embedded, killed with 100 million entries | ready after 1.9, 1.7 and 2.5 s, and after 3.05 s with 181 million |
| 2 shards of 2, every node killed with 100 million entries | back after 2.9 s, with no result for 3.0 s |
| embedded, replaying 10 million events | 17.2 s |

The dearer minutes are exactly those of the first merge of [checkpoint layers](../archive-layers.md), which begins after 128 checkpoints, or about 95 million events. Merging goes on from then, and RocksDB's compaction, which is put off
until there are 1,024 files, was never reached. We do not know what made those 30 seconds slow.
