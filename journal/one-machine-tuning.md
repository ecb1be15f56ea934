# Tuning a cluster on one machine

[one-shared-disk.md](one-shared-disk.md) found more causes later, and replaces the brokers' flushes in `local up`.

**No run below counts as verified, and each was made once.** `verify` ran after K and L, and got as
far as the final snapshot, but the trial's script lost its verdict. It did not run after the others.
**The goals were missed:** p99 under 75 ms at 250,000 events/s, and under 150 ms at 750,000.

## The problem

At 250,000 events/s the p99 was about 240 ms, with a stall of 4 s after a minute or so. With every
folder in memory (tmpfs), it was 70 ms. The order log's fsyncs wait behind whatever else goes to the
one disk. Sampling the disk every second showed three kinds of burst:

| burst | size | p99 of that second |
| --- | --- | --- |
| eight nodes store a checkpoint | about 500 MB every 10 s | 190 to 340 ms |
| the order log is trimmed, on a disk mounted with `discard` | 1.5 GB | 490 ms |
| the kernel writes back sources and results, once 10.5 GB are dirty | 1 GB/s | 4,650 ms |

## The trials

Three 32-core AMD EPYC VMs with 125 GiB, one virtual disk with ext4, and
`vm.dirty_expire_centisecs` at 60,000. Most memory was touched beforehand. Always 4 shards,
2 replicas, 3 brokers, 40M wallets and the standard load. A to C are on be8763c, D to J on e73fba8
with trial switches, and K and L on c89019a with the choice below. Rows with one letter share a
cluster, in turn. CPU is µs an event, for both replicas and all brokers. "Stolen" is the mean number
of cores that the host kept from the VM. Times are ms.

| | set-up | rate | seconds | p50 | p99 | worst second | CPU node / broker | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | as it was: 8 lanes, 4 fetchers, 16 I/O and 4 network threads | 250k | 60 | 66 | 244 | 494 | 31 / 35 | 0.7 |
| A | the kernel's write-back begins | 250k | 9 | 2,114 | 4,522 | 4,653 | 28 / 20 | 0.1 |
| A | | 250k | 9 | 132 | 1,196 | 1,344 | 38 / 25 | 3.1 |
| A | | 750k | 8 | 688 | 1,073 | 1,122 | 22 / 7 | 2.1 |
| B | 2 lanes, 2 fetchers, 8 and 3 threads, 2 tokio workers, huge pages, pre-touched heap, 16 MiB segments for sources and results | 250k | 36 | 53 | 737 | 1,081 | 25 / 24 | 0.1 |
| B | events sent every 20 ms, not 10 | 250k | 8 | 60 | 164 | 205 | 23 / 16 | 0 |
| B | nodes restarted with 20 ms epochs and a fetch pace of 10 ms | 250k | 10 | 520 | 2,359 | 2,556 | 18 / 11 | 0 |
| B | | 750k | 8 | 6,652 | 7,242 | 7,307 | 21 / 17 | 0 |
| C | A on tmpfs, 2 tokio workers, huge pages, pre-touched heap | 250k | 18 | 42 | 70 | 83 | 29 / 33 | 0.7 |
| C | under `perf` | 250k | 6 | 41 | 72 | 80 | 26 / 34 | 0.4 |
| C | 706,000 results/s | 750k | 8 | 485 | 684 | 717 | 18 / 8 | 0.3 |
| D | B with 4 lanes, 128 MiB segments (8 for the order log), 2 background threads, checkpoints stored at 10 MB/s, a flush every second | 250k | 38 | 54 | 140 | 209 | 27 / 28 | 0.3 |
| E | D with no flush, too short for write-back or trimming | 250k | 23 | 48 | 100 | 133 | 26 / 26 | 0 |
| F | E with 20 ms epochs, a pace of 10 ms, 16 MiB order segments, a sparse index | 250k | 23 | 60 | 107 | 146 | 22 / 20 | 0 |
| G | D with a flush every 4 s, 4 fetchers, 15 ms epochs, a sparse index; too short for trimming | 250k | 23 | 52 | 91 | 137 | 24 / 25 | 0 |
| H | E with `vm.dirty_background_bytes` at 32 MiB, 64 MiB order segments, 10 background threads | 250k | 23 | 60 | 248 | 293 | 24 / 22 | 0 |
| J | D on tmpfs, unpaced, 10 epochs in flight, `cores = 8`, 4 tokio workers | 250k | 5 | 42 | 59 | 66 | 28 / 26 | 0 |
| J | | 500k | 9 | 51 | 98 | 115 | 21 / 12 | 0 |
| J | 752,000 results/s | 750k | 10 | 71 | 281 | 307 | 20 / 9 | 0 |
| K | the choice, with 8 lanes | 250k | 80 | 76 | 202 | 324 | 36 / 30 | 1.9 |
| L | the choice, with 4 lanes and 10 epochs in flight | 250k | 30 | 50 | 111 | 146 | 29 / 30 | 0.1 |
| L | | 500k | 12 | 79 | 297 | 401 | 25 / 14 | 0.1 |
| L | 693,000 results/s | 750k | 12 | 254 | 2,179 | 2,359 | 23 / 7 | 0.1 |

## The choice

- Brokers flush each partition every 4 s, one at a time. Dirty pages stayed near or under 4 GB for K's
  95 s, and the long stall did not come.
- A node spreads the storing of a checkpoint over half the gap since the one before.
- The order log has 16 MiB segments and a sparse index, and brokers delete with two threads.
- Brokers have 8 I/O and 3 network threads, and huge pages.

Settings changed together, so the share of each is unknown, and K's gain over A at the p99 is within
what the host's noise could explain. Every run with 4 lanes and these settings beat K, so `local up`, whose
brokers share one disk, has 4. Elsewhere the default stays 8, since lanes are fixed for good. Longer epochs save CPU, but add to the median. Pauses for garbage collection
were 20 ms at most at 250,000 events/s outside the stall, so the collector is unchanged.

## What failed, and what is left

- Small segments for every topic (B) were a wrong guess: all partitions roll, and fsync, together.
- Making the kernel write back early (H) was worse than the brokers' own flushes.
- Changing the fetchers of running brokers failed, so one fetcher was never measured. Nor were
  other checkpoint intervals.
- S3Proxy never syncs. Its 25 to 35 MB/s of dirty pages could still reach the kernel's threshold after
  five minutes or more. No run was that long.
- 250,000 events/s write about 270 MB/s, and 750,000 over 640, where this disk stalls.
- Sources and results take 490 bytes an event over three brokers: 73 GB for ten minutes at 250,000.
