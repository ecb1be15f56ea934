# What the seams cost posted events

Posted events should be no slower after the outcome frame, the receipts' second digest, intakes and the log server's note. Two series compare `cf65cf9`, from before them, with `01d8d24c` and then with the later `3e80ffaa`.
**On a cluster at 250,000 events/s, the first series found the new code slower, and the second, in the opposite order, did not repeat that.**
In the first, the middle run's p50 rose from 21.8 to 24.2 ms and the nodes' CPU by 10%, with ranges that do not overlap. In the second, the p50 was 23.4 ms before and 23.3 ms after, and the nodes' CPU rose by 2%, well within the old code's range.
The runs neither prove a cost of a few percent nor rule one out.

**The machine** was a fresh AMD EPYC VM for each series, with 32 cores and about 125 GiB, on a shared host. It ran every process, the load included, and nothing else.
The commits took turns, each with its own release build. A turn ran a new cluster of 2 shards with two replicas, with the standard load on 40 million wallets.
In the first series the old code went first, and each turn also ran a new embedded ledger. In the second the new code went first, and only the cluster ran.

```sh
scripts/setup.sh && scripts/benchmark.sh --build-only
scripts/benchmark.sh --no-build --warmup 10 --seconds 30 --shards 2 --brokers 0 --rate 250000 --out cluster
scripts/benchmark.sh --no-build --warmup 10 --seconds 30 --embedded --rate 1000000 --out embedded
```

## Every run

None failed or was left out. `verify` passed on all 22, with every event and the final tables. Times are in ms. CPU is in µs an event for all processes of a kind, and the log servers' is from `report.json`.
"Held" means a p99 under 150 ms, here for only 30 s. "Waited" is how long the VM's cores together waited for the host's, in the whole turn: about four minutes in the first series, and 90 s in the second.

The first series, on the cluster, at 250,000 events/s:

| turn | commit | results/s | held | p50 | p99 | nodes | log servers | load | nodes ÷ load | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `cf65cf9` | 249,980 | yes | 21.5 | 34.6 | 22.36 | 7.76 | 2.19 | 10.2 | 1.6 s |
| 2 | `01d8d24c` | 249,959 | yes | 25.6 | 42.0 | 24.66 | 8.77 | 2.53 | 9.7 | 32.9 s |
| 3 | `cf65cf9` | 249,986 | yes | 22.3 | 33.8 | 21.85 | 7.92 | 2.25 | 9.7 | 1.1 s |
| 4 | `01d8d24c` | 249,991 | yes | 22.8 | 35.6 | 22.58 | 8.14 | 2.29 | 9.9 | 1.1 s |
| 5 | `cf65cf9` | 250,034 | yes | 21.8 | 33.5 | 21.22 | 7.52 | 2.15 | 9.9 | 2.4 s |
| 6 | `01d8d24c` | 250,004 | yes | 24.2 | 38.4 | 24.11 | 8.59 | 2.44 | 9.9 | 4.0 s |

The first series, on the embedded ledger, at 1,000,000 events/s:

| turn | commit | results/s | held | p50 | p99 | node | load | node ÷ load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `cf65cf9` | 998,841 | no | 57.3 | 153.6 | 8.53 | 1.92 | 4.4 |
| 2 | `01d8d24c` | 998,967 | no | 51.2 | 164.9 | 8.11 | 1.83 | 4.4 |
| 3 | `cf65cf9` | 1,000,553 | yes | 48.9 | 93.7 | 7.99 | 1.78 | 4.5 |
| 4 | `01d8d24c` | 1,001,659 | yes | 56.3 | 93.7 | 8.39 | 1.88 | 4.5 |
| 5 | `cf65cf9` | 999,692 | yes | 52.5 | 89.1 | 8.23 | 1.86 | 4.4 |
| 6 | `01d8d24c` | 999,506 | yes | 75.3 | 110.1 | 9.44 | 2.10 | 4.5 |

The second series, on the cluster, at 250,000 events/s:

| turn | commit | results/s | held | p50 | p99 | nodes | log servers | load | nodes ÷ load | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `3e80ffaa` | 250,029 | yes | 23.0 | 37.6 | 24.38 | 8.46 | 2.37 | 10.3 | 1.4 s |
| 2 | `cf65cf9` | 250,003 | yes | 23.6 | 38.4 | 23.35 | 8.57 | 2.40 | 9.7 | 1.7 s |
| 3 | `3e80ffaa` | 249,981 | yes | 23.3 | 37.4 | 23.14 | 8.45 | 2.35 | 9.8 | 0.6 s |
| 4 | `cf65cf9` | 249,987 | yes | 22.9 | 35.3 | 22.59 | 8.31 | 2.31 | 9.8 | 0.5 s |
| 5 | `3e80ffaa` | 249,995 | yes | 23.3 | 36.6 | 23.03 | 8.36 | 2.32 | 9.9 | 2.1 s |
| 6 | `cf65cf9` | 250,038 | yes | 27.0 | 45.8 | 26.16 | 9.56 | 2.75 | 9.5 | 12.6 s |
| 7 | `3e80ffaa` | 250,053 | yes | 25.3 | 39.7 | 25.01 | 9.14 | 2.56 | 9.8 | 1.8 s |
| 8 | `cf65cf9` | 250,016 | yes | 23.4 | 37.6 | 23.12 | 8.25 | 2.39 | 9.7 | 1.8 s |
| 9 | `3e80ffaa` | 249,982 | yes | 23.8 | 36.6 | 23.59 | 8.40 | 2.42 | 9.7 | 2.3 s |
| 10 | `cf65cf9` | 250,006 | yes | 23.4 | 36.9 | 23.22 | 8.24 | 2.38 | 9.8 | 0.8 s |

## What they show

The cluster's medians, with their ranges:

| series | commit | p50 | p99 | nodes | log servers | load |
| --- | --- | --- | --- | --- | --- | --- |
| first | `cf65cf9` | 21.8 (21.5–22.3) | 33.8 (33.5–34.6) | 21.85 (21.22–22.36) | 7.76 (7.52–7.92) | 2.19 (2.15–2.25) |
| first | `01d8d24c` | 24.2 (22.8–25.6) | 38.4 (35.6–42.0) | 24.11 (22.58–24.66) | 8.59 (8.14–8.77) | 2.44 (2.29–2.53) |
| second | `cf65cf9` | 23.4 (22.9–27.0) | 37.6 (35.3–45.8) | 23.22 (22.59–26.16) | 8.31 (8.24–9.56) | 2.39 (2.31–2.75) |
| second | `3e80ffaa` | 23.3 (23.0–25.3) | 37.4 (36.6–39.7) | 23.59 (23.03–25.01) | 8.45 (8.36–9.14) | 2.37 (2.32–2.56) |

- **The second series shows no slowdown beyond its noise.** Each of the new code's ranges lies inside the old code's. Its medians are within 1% for latency, and 2% higher for the nodes' and the log servers' CPU.
- **The same code varies by as much as the first series' gap.** The old code's p50 spans 18% within the second series, and its median moved by 7% between the two. So we do not pool them.
- **The host is the likely cause of most of that gap, but this is not proved.** The load generator's CPU rose with the nodes', by 11%, though its posting code had not changed. In each series the slowest turn waited longest for the host, once with the new code and once with the old. But turn 7 of the second was slow without a long wait, and the generator shares caches and cores with the ledger.
- **A small cost in CPU is plausible.** The new code's nodes used more in seven of the eight pairs, and in the eighth the old code waited 12.6 s for the host.
- **Embedded,** the new code's middle figures were higher, but within the old code's ranges. That was measured only in the first series.

We read how an event is applied and answered, and how a note is written, and timed none of these steps alone:

- The second digest adds a short hash for each changed row's key, and one for each event's id.
- An outcome's frame is read once, and its status is written as JSON by the sequencer. The buffers are reused. Only an event that the engine rejects as poison, or for the size of its rows, allocates a frame.
- A log server encodes a note and writes 128 bytes to tmpfs before an acknowledgement. That is a cost for each append, and not for each event.

Nothing there looked needless, and nothing was changed.

## What is open

- The series differ in the new commit, the VM and the embedded runs between turns, as well as in order. So they do not say which of these removed the gap, and `01d8d24c` itself was not timed again.
- Runs of 30 s on a shared host cannot separate a few percent from noise.
- The highest rates were not measured, nor events from Kafka, nor the embedded ledger after `01d8d24c`.
