# What the fixes cost through Kafka

These runs compare `61cd04c`, from before the fixes, with `b3a0765`. Nothing was tuned.
**Both kept up with 250,000 events/s, and every answer was verified. The fixes seem to add 50 to 70 ms at the median and about 100 ms at the p99, and the log servers use half as much CPU again.**
The latencies are estimates from a noisy host. In the raw figures, the middle run's median rose from 148 to 243 ms, and the middle p99 from 297 to 477 ms, but the two commits' ranges overlap.
Neither commit *held* the rate, which [means](../docs/benchmarks.md) a p99 under 150 ms. No earlier run in [the last series on one machine](runs/benchmarks-one-home.md) did so with fsynced sources either.

The main addition since [the earlier comparison](#the-earlier-comparison), of `f6e7d81`, is that [each answer waits for a receipt in the order log](bug-replay-changes-results.md).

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
| 1 | `61cd04c` | 250,029 | no | 138 | 232 | 272 | 133 | 217 | 0.1% |
| 2 | `b3a0765` | 250,242 | no | 243 | 477 | 635 | 192 | 410 | 1.9% |
| 3 | `61cd04c` | 250,281 | no | 148 | 297 | 385 | 143 | 305 | 2.5% |
| 4 | `b3a0765` | 250,729 | no | 289 | 602 | 786 | 240 | 514 | 5.0% |
| 5 | `61cd04c` | 250,071 | no | 227 | 725 | 971 | 249 | 778 | 3.4% |
| 6 | `b3a0765` | 250,118 | no | 209 | 344 | 393 | 158 | 253 | 0.7% |

CPU is in µs an event, and covers all processes of a kind, so the nodes' figure counts both replicas.

| | commit | nodes | log servers | brokers | S3 | load |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `61cd04c` | 24.05 | 5.13 | 18.74 | 0.73 | 2.25 |
| 2 | `b3a0765` | 24.66 | 7.65 | 18.09 | 1.29 | 2.27 |
| 3 | `61cd04c` | 23.33 | 5.14 | 18.58 | 0.70 | 2.25 |
| 4 | `b3a0765` | 24.93 | 7.57 | 17.93 | 1.29 | 2.29 |
| 5 | `61cd04c` | 23.14 | 4.94 | 16.20 | 0.78 | 2.26 |
| 6 | `b3a0765` | 24.57 | 7.83 | 19.11 | 1.20 | 2.26 |

## What they show

**Latency.** Each commit was slower when the host was busier, and so were the acknowledgements, which can serve as a yardstick. Before the fixes, the results' p50 was between 22 ms under theirs and 5 over. Afterwards it was 49 to 51 ms over.
At the p99, that gap went from between 53 under and 15 over to between 68 and 91 over. The middle gap grew by 47 ms at the median and by 96 at the p99. These are differences of percentiles, and not the time of a stage.
Runs 1 and 6, which had the quietest host, differ by 71 ms at the median and 112 at the p99.

The likely causes are that [brokers now fsync results](bug-power-cut-erased-old-results.md), and that [a node reads its results back between two writes](bug-racing-writer-swallowed-results.md). We did not time either alone.
The gaps are no wider than those of `f6e7d81`, so these runs show no added wait for receipts. They could not show one as small as the 2 ms that receipts cost with posted events.

**CPU.** The log servers went from 5.1 to 7.7 µs an event in the middle run, and the ranges are far apart. `f6e7d81` showed no such rise, so the receipts, which are further writes to the order log, are the likely cause.
The nodes went from 23.3 to 24.7 µs, or 6% more. Those ranges do not overlap, but `61cd04c` itself took up to 25.2 in the earlier comparison, so that rise is less certain.
The S3 server took about 0.5 µs more, perhaps because [nodes now read their checkpoints back](bug-damaged-base-goes-unnoticed.md).
The brokers' ranges overlap, and the nodes' peak memory stayed at about 15,000 MiB in all.

## What is confounded

- `61cd04c` runs Kafka 4.4.0 as published, and `b3a0765` a [mended](../docs/mending-kafka.md) 4.2.2 with longer timeouts. The version, the mend, the settings and our own code all changed together.
- Three brokers and the log servers share one disk, so an added fsync probably costs more here than on separate machines.
- The host was busier for `b3a0765` in two of the three pairs, which counts against the fixes in the raw figures.
- The fixes may slow the acknowledgements too, and the yardstick would hide that cost. Run 2 had slower acknowledgements than run 3, though its cores waited less.
- `f6e7d81` and `b3a0765` never took turns on one VM, and many other fixes lie between them. So no difference between the two comparisons is proved to come from receipts.
- There are only three runs of each, of a minute on a new ledger at one rate. They show neither the highest rate, nor what the longer timeouts cost when a broker dies.

## The earlier comparison

The same commands compared `61cd04c` with `f6e7d81` on another VM of the same kind. All six runs kept up and were verified, and none held the rate. Each cell lists three runs in their order, and times are in ms.

| commit | p50 | p99 | acknowledged: p50 | p99 | waited |
| --- | --- | --- | --- | --- | --- |
| `61cd04c` | 153, 205, 145 | 365, 498, 253 | 149, 216, 142 | 379, 516, 242 | 1.1%, 3.7%, 0.2% |
| `f6e7d81` | 270, 201, 204 | 578, 350, 336 | 210, 144, 143 | 477, 258, 236 | 3.4%, 0.3%, 0.1% |

The results of `f6e7d81` came 56 to 60 ms after the acknowledgements at the median, and 92 to 100 ms after them at the p99. So the fixes then seemed to cost about 60 and 100 ms.
The CPU of nodes, log servers and brokers had overlapping ranges, with the log servers at 5.1 to 5.8 µs an event. The S3 server took about 0.4 µs more.

A comparison of posted events failed then before its first run: the two builds, made at once, overran the limit of 460 s that we had set. It was not repeated, so this page measures neither posted events nor the embedded ledger.
