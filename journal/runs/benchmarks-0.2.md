# One machine at 0.2, and two other databases

[The manual](../../docs/reference/benchmarks.md) describes the load. Times are in ms.

## Ledgerline

`aab20ee9`, with RocksDB compiled from source, on a fresh 32-core AMD EPYC VM that ran nothing else. 80 GiB of its memory were [touched first](../fresh-memory.md).
The cluster and the embedded ledger took turns, three new ledgers each, on native topics with 40 million wallets. A copy of `scripts/benchmark.sh` sent each ledger
all of its rates, in the order below. The cluster had 10 s of warm-up, and the embedded ledger 2; later rates had 1 to 3 s. `verify` passed on all six, with 71.4 or 75.8 million events each.

| ledger | events/s | seconds | first: p50 / p99 / slowest | second | third | all nodes' µs an event |
| --- | --- | --- | --- | --- | --- | --- |
| 2 × 2 | 250,000 | 60 | 31 / 198 / 385 | 32 / 49 / 79 | 31 / 47 / 69 | 28.3, 28.5, 28.1 |
| | 600,000 | 60 | 195 / 2,851 / 3,408 | 52 / 88 / 138 | 90 / 1,540 / 1,917 | 21.2, 22.2, 21.5 |
| | 100,000 | 6 | 25 / 257 / 295 | 22 / 32 / 45 | 23 / 37 / 49 | 60.8, 41.7, 43.5 |
| | 400,000 | 6 | 52 / 116 / 152 | 39 / 55 / 70 | 45 / 67 / 92 | 22.8, 20.8, 22.7 |
| | 800,000 | 6 | 184 / 459 / 582 | 62 / 121 / 173 | 96 / 203 / 281 | 20.6, 19.8, 20.7 |
| | 1,000,000 | 6 | 270 / 447 / 565 | 86 / 237 / 291 | 184 / 324 / 395 | 18.4, 18.6, 18.6 |
| embedded | 100,000 | 6 | 16 / 36 / 46 | 16 / 60 / 95 | 16 / 75 / 103 | 12.8, 13.0, 12.2 |
| | 250,000 | 6 | 29 / 42 / 50 | 28 / 42 / 54 | 27 / 39 / 48 | 11.3, 11.2, 10.5 |
| | 500,000 | 6 | 41 / 58 / 72 | 44 / 61 / 78 | 40 / 56 / 73 | 9.2, 9.9, 9.0 |
| | 750,000 | 6 | 50 / 74 / 110 | 53 / 81 / 100 | 49 / 73 / 97 | 9.2, 9.5, 9.2 |
| | 1,000,000 | 60 | 67 / 115 / 184 | 89 / 201 / 301 | 124 / 582 / 733 | 9.2, 9.7, 9.1 |

The log servers took 7.0 to 7.2 µs an event at 250,000/s, and 2.6 to 3.6 at 600,000. Over each whole run, with its start and its verification, the VM's cores waited for the host
407, 69 and 137 s with the cluster, and 6, 27 and 20 s with the embedded ledger. That ranks the cluster's runs as their p99s at 600,000 do, but we did not show it to be the cause.
It does not explain the embedded ledger's misses, for which [that rate is near the top](../native-tail.md).

**The goals were a p99 of 50 at 250,000/s, 100 at 600,000/s, and 150 embedded. They were met in two, one and one of three runs.**

Verifying took longer than we had allowed. So this commit was **not** timed in turn with `cf65cf9` or `12f2cd7`, nor over HTTP, through an outside Kafka, or with stock clients, TPC-C, statements, the feed or a backup.

![The p99 against the rate](plots-0.2/p99-by-rate.svg)

Each point is the median of three runs, and its bar spans the best and the worst. The dashed line is 150 ms.

## PostgreSQL 18.6

It was conda-forge's build, on another such VM, with 40 million wallets. [The set-up](../other-databases.md) has an entry of its own. One server took all six rounds, in this order, and `entries` was emptied before each.
Each run was 10 s after 1 s of warm-up. The cores waited 103 s for the host in all. We do not know why the last round was slow.

| ids | top rate, 8 × 200 | p50 / p99 / slowest at 40,000/s | top rate, 32 × 1 |
| --- | --- | --- | --- |
| random | 67,700 | 8.9 / 23.5 / 34 | 10,338 |
| ordered | 82,280 | 7.1 / 25.5 / 54 | 11,112 |
| random | 93,520 | 6.0 / 26.2 / 39 | 11,549 |
| ordered | 92,960 | 5.0 / 22.1 / 41 | 11,777 |
| random | 96,760 | 5.0 / 21.1 / 35 | 12,295 |
| ordered | 52,740 | 173 / 368 / 413 | 2,682 |

## TigerBeetle 0.18.2

It was a release build of its tag, with its makers' client library 0.17.9, on a 32-core VM that was also compiling and testing. The runs had priority on 22 cores, but shared the disk.
Each row is a new server with one million wallets, and 8 s at each rate. Ledgerline was a development build from shortly before `aab20ee9`, with the prebuilt RocksDB, embedded, over HTTP, and verified.

| load average | server | offered | p50 / p99 | then finished, of 2,000,000/s offered |
| --- | --- | --- | --- | --- |
| 140 | ordered ids | 150,000 | 90 / 346 | 216,125 |
| 127 | random ids | 50,000 | 111 / 855 | 98,000 |
| 83 | Ledgerline | 150,000 | 12 / 25 | all of 800,000, at 35 / 79 |
| 51 | ordered ids | 150,000 | finished 136,143 | 196,000 |
| 21 | random ids | 50,000 | 19 / 119 | 100,625 |
| 10 | Ledgerline | 150,000 | 12 / 21 | 797,455 of 800,000, at 44 / 114 |
| 16 | ordered ids | 150,000 | finished 118,570 | 168,875 |
| 36 | random ids | 50,000 | 208 / 405 | 77,000 |
| 50 | Ledgerline | 150,000 | 25 / 42 | 682,557 of 800,000, at 815 / 2,245 |

`tigerbeetle benchmark`, with a million accounts, four clients and the same memory, then gave 69,185 transfers/s at a load average of 56. So our driver is probably not what held it back, and the machine may well be.
Two earlier trials of 4 s finished 73,500 and 101,500 with random ids, and 148,750 and 232,750 with ordered ones. In the second, the p99 at 50,000/s was 94 and 132.
