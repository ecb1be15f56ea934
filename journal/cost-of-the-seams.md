# What the seams cost posted events

Posted events should be no slower after the outcome frame, the receipts' second digest, intakes and the log server's note. These runs compare `cf65cf9`, from before them, with `01d8d24c`.
**They do not show that the new code is no slower. On a cluster it was slower in all three pairs, and the ranges do not overlap:** the middle run's median rose from 21.8 to 24.2 ms, its p99 from 33.8 to 38.4 ms, and the nodes' CPU by 10%.
The load generator's CPU rose by as much, so the machine may be the cause. The embedded ledger's middle figures were higher too, but within the old code's ranges.

**The machine** was one AMD EPYC VM with 32 cores and 125 GiB, on a shared host. It ran every process, the load included, and nothing else.
The commits took turns, the old one first, each with its own release build. A turn ran a new cluster of 2 shards with two replicas, and then a new embedded ledger, with the standard load on 40 million wallets.

```sh
scripts/setup.sh && scripts/benchmark.sh --build-only
scripts/benchmark.sh --no-build --warmup 10 --seconds 30 --shards 2 --brokers 0 --rate 250000 --out cluster
scripts/benchmark.sh --no-build --warmup 10 --seconds 30 --embedded --rate 1000000 --out embedded
```

## Every run

None failed or was left out. `verify` passed on all twelve, with every event and the final tables. Times are in ms. CPU is in µs an event for all processes of a kind, and the log servers' is from `report.json`.
"Held" means a p99 under 150 ms, here for only 30 s. "Waited" is how long the VM's cores together waited for the host's, in the whole turn of about four minutes.

The cluster, at 250,000 events/s:

| turn | commit | results/s | held | p50 | p99 | nodes | log servers | load | nodes ÷ load | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `cf65cf9` | 249,980 | yes | 21.5 | 34.6 | 22.36 | 7.76 | 2.19 | 10.2 | 1.6 s |
| 2 | `01d8d24c` | 249,959 | yes | 25.6 | 42.0 | 24.66 | 8.77 | 2.53 | 9.7 | 32.9 s |
| 3 | `cf65cf9` | 249,986 | yes | 22.3 | 33.8 | 21.85 | 7.92 | 2.25 | 9.7 | 1.1 s |
| 4 | `01d8d24c` | 249,991 | yes | 22.8 | 35.6 | 22.58 | 8.14 | 2.29 | 9.9 | 1.1 s |
| 5 | `cf65cf9` | 250,034 | yes | 21.8 | 33.5 | 21.22 | 7.52 | 2.15 | 9.9 | 2.4 s |
| 6 | `01d8d24c` | 250,004 | yes | 24.2 | 38.4 | 24.11 | 8.59 | 2.44 | 9.9 | 4.0 s |

The embedded ledger, at 1,000,000 events/s:

| turn | commit | results/s | held | p50 | p99 | node | load | node ÷ load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `cf65cf9` | 998,841 | no | 57.3 | 153.6 | 8.53 | 1.92 | 4.4 |
| 2 | `01d8d24c` | 998,967 | no | 51.2 | 164.9 | 8.11 | 1.83 | 4.4 |
| 3 | `cf65cf9` | 1,000,553 | yes | 48.9 | 93.7 | 7.99 | 1.78 | 4.5 |
| 4 | `01d8d24c` | 1,001,659 | yes | 56.3 | 93.7 | 8.39 | 1.88 | 4.5 |
| 5 | `cf65cf9` | 999,692 | yes | 52.5 | 89.1 | 8.23 | 1.86 | 4.4 |
| 6 | `01d8d24c` | 999,506 | yes | 75.3 | 110.1 | 9.44 | 2.10 | 4.5 |

## What they show

On the cluster, the middle run's CPU rose by 10% for the nodes, 11% for the log servers and 11% for the load generator, whose posting code did not change.
Divided by the generator's, the ledger's CPU is alike for both commits, on the cluster and embedded. Turns 2 and 6, the slowest on the cluster, also waited longest for the host.
In turns 3 and 4, which waited equally, the new code added 0.5 ms at the median, 1.8 ms at the p99 and 3% of CPU on the cluster. Embedded, it added 7.4 ms at the median, nothing at the p99 and 5% of CPU.

So our guess is that the host caused most of the gap, and the code a few percent at most. That is not proved: the generator shares caches and cores with the ledger, so a heavier ledger could slow it too.

We read how an event is applied and answered, and how a note is written, and timed none of these steps alone:

- The second digest adds a short hash for each changed row's key, and one for each event's id.
- An outcome's frame is read once, and its status is written as JSON by the sequencer. The buffers are reused. Only an event that the engine rejects as poison, or for the size of its rows, allocates a frame.
- A log server encodes a note and writes 128 bytes to tmpfs before an acknowledgement. That is a cost for each append, and not for each event.

Nothing there looked needless, and nothing was changed.

## What is open

- Three runs of 30 s cannot separate a few percent from this host's noise, and the new code always ran second. More turns of the cluster alone, in both orders, would settle it.
- The highest rates were not measured, nor anything after `01d8d24c`, such as the derived encodings of messages.
