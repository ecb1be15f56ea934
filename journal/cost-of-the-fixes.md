# What the fixes cost through Kafka

These runs compare `61cd04c`, from before the fixes, with `f6e7d81`. Nothing was tuned.
**Both kept up with 250,000 events/s, and every answer was verified. The median latency rose from 153 to 204 ms, and the ledger's own CPU did not measurably change.**
Neither commit *held* the rate, which [means](../docs/benchmarks.md) a p99 under 150 ms. No earlier run in [the last series on one machine](runs/benchmarks-one-home.md) did so with fsynced sources either.

**The machine** was one AMD EPYC VM with 32 cores and 126 GiB, on a shared host. It ran every process, the load included, on one disk, and nothing else.
The commits took turns, each with its own release build, Kafka and settings. Each run had a new ledger of 2 shards with two replicas, three brokers, fsynced sources, and the standard load on 40 million wallets.

```sh
scripts/benchmark.sh --build-only
scripts/benchmark.sh --no-build --shards 2 --rate 250000 --warmup 15 --seconds 60
```

## Every run

The runs are in their order, and times are in ms. `verify` passed on all six, each with 18,750,000 events and the final tables.
"Acknowledged" is the time until the producer had Kafka's acknowledgement of the event. "Waited" is the share of time for which the VM's cores waited for the host's, from the run's setup to its verification.

| | commit | results/s | held | p50 | p99 | worst second | acknowledged: p50 | p99 | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `61cd04c` | 251,139 | no | 153 | 365 | 510 | 149 | 379 | 1.1% |
| 2 | `f6e7d81` | 250,294 | no | 270 | 578 | 688 | 210 | 477 | 3.4% |
| 3 | `61cd04c` | 250,304 | no | 205 | 498 | 639 | 216 | 516 | 3.7% |
| 4 | `f6e7d81` | 250,313 | no | 201 | 350 | 455 | 144 | 258 | 0.3% |
| 5 | `61cd04c` | 250,108 | no | 145 | 253 | 346 | 142 | 242 | 0.2% |
| 6 | `f6e7d81` | 250,183 | no | 204 | 336 | 379 | 143 | 236 | 0.1% |

CPU is in µs an event, and covers all processes of a kind, so the nodes' figure counts both replicas.

| | commit | nodes | log servers | brokers | S3 | load |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `61cd04c` | 25.15 | 5.63 | 20.27 | 0.82 | 2.32 |
| 2 | `f6e7d81` | 26.35 | 5.74 | 20.49 | 1.41 | 2.38 |
| 3 | `61cd04c` | 25.18 | 5.76 | 18.83 | 0.83 | 2.41 |
| 4 | `f6e7d81` | 23.67 | 5.15 | 19.98 | 1.20 | 2.15 |
| 5 | `61cd04c` | 23.28 | 5.30 | 19.14 | 0.73 | 2.22 |
| 6 | `f6e7d81` | 23.22 | 5.14 | 19.61 | 1.16 | 2.11 |

A second comparison, of posted events, failed before its first run: the two builds, made at once, overran the limit of 460 s that we had set. So posted events and the embedded ledger were not measured.

## What they show

**The fixes seem to cost about 60 ms at the median, and about 100 ms at the p99.** The raw figures do not prove that: the two commits' ranges overlap, and the middle p99s are 365 ms before and 350 after.
But latency followed the host's load, and so did the acknowledgements, which can serve as a yardstick. Before the fixes, the results' p50 was between 11 ms under theirs and 4 over. Afterwards it was 56 to 60 ms over.
At the p99, that gap went from between 18 under and 11 over to between 92 and 100 over. These are differences of percentiles, and not the time of a stage.
Runs 5 and 6, which had the quietest host, differ by 58 ms at the median and 83 at the p99.

The likely causes are that [brokers now fsync results](bug-power-cut-erased-old-results.md), and that [a node reads its results back between two writes](bug-racing-writer-swallowed-results.md). We did not time either alone.

The CPU of nodes, log servers and brokers has overlapping ranges, and the nodes' peak memory stayed at about 15,000 MiB in all. The S3 server took about 0.4 µs more for each event in every pair,
perhaps because [nodes now read their checkpoints back](bug-damaged-base-goes-unnoticed.md).

## What is confounded

- `61cd04c` runs Kafka 4.4.0 as published, and `f6e7d81` a [mended](../docs/mending-kafka.md) 4.2.2 with longer timeouts. The version, the mend, the settings and our own code all changed together.
- Three brokers share one disk, so an added fsync probably costs more here than on separate machines.
- The host was busier in the first three runs, of which two were of `61cd04c`. That flatters the fixes in the raw figures. Even the best run was slower than the p99 of 199 ms that `f5463d6` had on another VM.
- There are only three runs of each, of a minute on a new ledger. Nothing failed in them, so they do not show what the longer timeouts cost when a broker dies.
