# Zones, an outage of the store and the top rate, on separate machines

**The questions.** On one machine, no event waits a second when a zone dies. Does that hold at 600,000 events/s with real round trips, and for ten minutes at 400 GB?
Is a p99 of 100 ms held without faults? Is it held while the store is down for ten minutes, which takes 160 GB of disks? How far has the top rate moved? And what does the ledger add to the p99 of Kafka alone?

**The smallest clusters.** 400 GB take 32 nodes' disks. The other questions take 6 shards of two, and the top rate 12, as in its last measurement.

All machines were AMD EPYC VMs about 2 ms apart, whose traffic goes through tunnels on their own cores. RocksDB was the prebuilt one. The client was franz-go with the documented settings, in consumer groups.
Up to three ledgers ran at once on different VMs, which may have shared hosts. **We chose the quieter VMs where we had spares.** Times are in ms.

## Losing zones at 600,000 events/s

A zone is cut off, and later another is cut off and loses power. Nobody stepped in, and no event was lost. On 16 shards only the log servers' unsynced writes were dropped, and their proofs deleted; the nodes were killed.

| ledger, on nodes of 4 cores | commit | seconds, and of each fault | p50 / p99 | slowest event |
| --- | --- | --- | --- | --- |
| 6 × 2, with `offer_from_bytes` at 4 MB | `5877f6ab` | 130, 30 | 58 / 197 | 758 |
| **16 × 2 with 400 GB, on 140 cores** | `f36dc3b3` | 600, 60 | **62 / 146** | **631** |
| 16 × 2, the first of three rounds in one run | `47ce08f6` | 190, 60 | 77 / 489 | **1,671** |
| the second | | 190, 60 | 68 / 202 | 913 |
| the third | | 190, 60 | 76 / 309 | 839 |

Each of the ten cuts cost 610 to 913. The 1,671 came a minute into a cut, in seven seconds during which a load generator's host took 63% of its time.
**The p99 of 150 was held only in the long run,** which spent a fifth of its time without a zone, where the rounds spent two thirds. Without a zone, most shards have one replica, and nobody covers for a busy host.

## Without faults

| ledger, on nodes of 8 cores | seconds | p99, run by run | the worst node's stolen time |
| --- | --- | --- | --- |
| **4 × 2 on 88 cores, `47ce08f6`; verified** | 60 | **104, 99, 105, 201, 119** | not noted |
| 6 × 2 on 120 cores, `47baa0dc` | 60 | 336, 332, 381, 270, 434 | 38% |
| 4 × 2, as the VMs came | 40 | 198 | 28% |
| 4 × 2; then with `offer_from_bytes` at 256 KiB | 20 | 128; 116, 128 | not noted |
| 2 × 2; then with the same | 20 | 463; 358 | not noted |

Only the first row was verified. Its medians were 54 to 67, of which the acknowledgement took about half. The summary of one more run of 4 × 2 was lost.
An epoch took 9 to 12 to be logged, 14 to 17 to be planned, 15 for its rows to return, and 8 to be answered. Each stage waits for the slowest shard, so the tail is the sum of several hosts' worst moments.

On 6 × 2 of 4 cores, in runs of 20 to 25 s, no setting clearly helped, so the defaults stay. The last three also had the 256 KiB.

| setting | p50 / p99 |
| --- | --- |
| none | 60 / 124, 65 / 150 |
| `offer_from_bytes` at 256 KiB; at 4 MB | 58 / 122; 58 / 125 |
| `epoch_interval_ms = 6` | 74 / 170 |
| `events_per_executor = 4000`, which a running ledger ignores, so this shows the noise | 83 / 223 |
| a checkpoint only every minute | 60 / 134 |

## Ten minutes without the store

4 × 2 took 250,000 events/s for 13 minutes, and all three S3 servers were frozen for ten of them. Both runs were verified.

**The first failed.** After under six minutes the nodes called their disks nearly full, with 15 GB free, and then held events back until the store returned. They kept a tenth of a disk free, up to 16 GiB, and these disks claim 252 GB. The bound is now 4 GiB.

In the second the p50 and p99 were **38 and 77,** and the slowest event took 301. That includes the 150 s after the store's return.

## The top rate

12 × 2 on nodes of 8 cores took posted events for 8 s at each rate, once. The hosts took up to 39% of a node's time, and eight of the nodes also served another ledger's `verify`. None of these was verified, as gathering the recordings never ended.

| offered | `cf65cf9` | `47ce08f6` |
| --- | --- | --- |
| 1,250,000: p50 / p99 | 142 / 224 | 119 / 230 |
| 2,800,000: finished | 1,810,000 | 1,540,000 |
| 1,600,000, 2,000,000 and 5,000,000: finished | | 1,490,000, 1,610,000 and 1,650,000 |
| 1,200,000 that all cross currencies: finished | 660,000 | 780,000 |

**So the top rate has not risen, and may have fallen by a tenth.** [The largest conflict group](even-epochs.md#what-limits-it-now) still sets it. Three times that rate costs nothing of it.
