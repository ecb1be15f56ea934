# What the fixes cost through Kafka

These runs compare `61cd04c`, from before the fixes, with `022fcc3`. Nothing was tuned.
**Both kept up with 250,000 events/s, and every answer was verified. The fixes seem to add 50 to 65 ms at the median and 70 to 90 ms at the p99, and the log servers use half as much CPU again.**
In the raw figures, the middle run's median rose from 146 to 211 ms, and the middle p99 from 254 to 346 ms. The two commits' ranges do not overlap. One run after the fixes had a p99 of 590 ms, which we cannot explain.
Neither commit *held* the rate, which [means](../docs/reference/benchmarks.md) a p99 under 150 ms. No earlier run in [the last series on one machine](runs/benchmarks-one-home.md) did so with fsynced sources either.

**The machine** was one AMD EPYC VM with 32 cores and 126 GiB, on a shared host. It ran every process, the load included, on one disk, and nothing else.
The commits took turns, each with its own release build, Kafka and settings. Each run had a new ledger of 2 shards with two replicas, three brokers, fsynced sources, and the standard load on 40 million wallets.

```sh
scripts/benchmark.sh --build-only
scripts/benchmark.sh --no-build --shards 2 --rate 250000 --warmup 15 --seconds 60
```

## Every run

The runs are in their order, and times are in ms. None failed or was left out. `verify` passed on all six, each with 18,750,000 events and the final tables.
"Acknowledged" is the time until the producer had Kafka's acknowledgement of the event. "Waited" is the share of time for which the VM's cores waited for the host's, from the run's setup to its verification.

| | commit | results/s | held | p50 | p99 | worst second | acknowledged: p50 | p99 | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `61cd04c` | 250,059 | no | 146 | 254 | 326 | 141 | 242 | 0.51% |
| 2 | `022fcc3` | 250,189 | no | 213 | 346 | 387 | 153 | 245 | 0.27% |
| 3 | `61cd04c` | 250,209 | no | 128 | 218 | 257 | 119 | 201 | 0.04% |
| 4 | `022fcc3` | 250,030 | no | 211 | 590 | 799 | 156 | 516 | 0.02% |
| 5 | `61cd04c` | 250,095 | no | 146 | 255 | 332 | 141 | 244 | 0.05% |
| 6 | `022fcc3` | 250,280 | no | 196 | 324 | 391 | 142 | 241 | 0.04% |

CPU is in µs an event, and covers all processes of a kind, so the nodes' figure counts both replicas.

| | commit | nodes | log servers | brokers | S3 | load |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `61cd04c` | 25.15 | 5.46 | 19.99 | 0.78 | 2.35 |
| 2 | `022fcc3` | 25.04 | 8.24 | 20.21 | 1.27 | 2.22 |
| 3 | `61cd04c` | 22.39 | 5.05 | 19.19 | 0.70 | 2.12 |
| 4 | `022fcc3` | 22.68 | 7.13 | 17.98 | 1.20 | 1.97 |
| 5 | `61cd04c` | 23.82 | 5.48 | 19.67 | 0.75 | 2.24 |
| 6 | `022fcc3` | 24.17 | 8.08 | 20.06 | 1.20 | 2.12 |

## What they show

**Latency.** The acknowledgements can serve as a yardstick. Before the fixes, the results' p50 was 5 to 9 ms over theirs, and afterwards 53 to 60 ms. At the p99, that gap went from 11 to 17 ms to between 74 and 101.
The middle gap grew by 50 ms at the median and by 71 at the p99. These are the lower estimates above, and the raw figures give the upper ones. They are differences of percentiles, and not the time of a stage.

The likely causes are that [brokers now fsync results](bugs/power-cut-erased-old-results.md), and that [a node reads its results back between two writes](bugs/racing-writer-swallowed-results.md). We did not time either alone.
The gaps are close to those of [the earlier comparisons](#the-earlier-comparisons). A change of a few ms from the later fixes would not show.

**CPU.** The log servers went from 5.5 to 8.1 µs an event in the middle run, and the ranges are far apart. The likely cause is that [each answer waits for a receipt in the order log](bugs/replay-changes-results.md), since `f6e7d81` had no receipts and showed no such rise.
The S3 server took about 0.5 µs more, perhaps because [nodes now read their checkpoints back](bugs/damaged-base-goes-unnoticed.md).
The ranges overlap for the brokers and for the nodes, so the nodes' rise of 6% with `b3a0765` did not recur. Their peak memory stayed at about 15,000 MiB in all.

## What is confounded

- `61cd04c` runs Kafka 4.4.0 as published, and `022fcc3` a [mended](../docs/how-to/patch-kafka.md) 4.2.2 with longer timeouts. The version, the mend, the settings and our own code all changed together.
- Three brokers and the log servers share one disk, so an added fsync probably costs more here than on separate machines.
- The fixes may slow the acknowledgements too, and the yardstick would hide that cost. Their p50 was 119 to 141 ms before and 142 to 156 after, though the cores waited less for `022fcc3` in every pair.
- Run 4 had the slowest acknowledgements and results at the p99, though its cores waited least. We did not measure the host's disk, and cannot tell whether the host or the fixes were the cause.
- The three later commits never took turns on one VM, and many fixes lie between them. So no difference between the comparisons is proved to come from any one fix.
- There are only three runs of each, of a minute on a new ledger at one rate. They show neither the highest rate, nor what the longer timeouts cost when a broker dies.

## The earlier comparisons

The same commands compared `61cd04c` with `f6e7d81`, and later with `b3a0765`, on other VMs of the same kind, whose hosts were busier. All twelve runs kept up and were verified, and none held the rate. Each cell lists three runs in their order, and times are in ms.

| commit | p50 | p99 | acknowledged: p50 | p99 | waited |
| --- | --- | --- | --- | --- | --- |
| `61cd04c` | 153, 205, 145 | 365, 498, 253 | 149, 216, 142 | 379, 516, 242 | 1.1%, 3.7%, 0.2% |
| `f6e7d81` | 270, 201, 204 | 578, 350, 336 | 210, 144, 143 | 477, 258, 236 | 3.4%, 0.3%, 0.1% |

| commit | p50 | p99 | acknowledged: p50 | p99 | waited |
| --- | --- | --- | --- | --- | --- |
| `61cd04c` | 138, 148, 227 | 232, 297, 725 | 133, 143, 249 | 217, 305, 778 | 0.1%, 2.5%, 3.4% |
| `b3a0765` | 243, 289, 209 | 477, 602, 344 | 192, 240, 158 | 410, 514, 253 | 1.9%, 5.0%, 0.7% |

The fixes then seemed to cost 50 to 70 ms at the median and about 100 at the p99. The log servers took 5.1 to 5.8 µs an event in the first comparison, and went from 5.1 to 7.7 in the second.

A comparison of posted events failed before its first run: the two builds, made at once, overran the limit of 460 s that we had set. It was not repeated, so this page measures neither posted events nor the embedded ledger.
