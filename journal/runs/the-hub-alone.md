# 2df7597c beside b4edeaf4, with 40 million wallets

b4edeaf4 and 2df7597c ran alternately, three times each, on one fresh 32-core AMD EPYC VM that ran nothing else. RocksDB was compiled from source, and the ledgers had default settings.
Each turn started three ledgers, and **`verify` passed on all 18,** final tables included. None was discarded. The runs are short, so they do not meet the contract's 60 s.

**2df7597c finishes about twice as many events as b4edeaf4 in one process, and meets none of the targets.** Its log servers take a fifth more CPU at 600,000/s.

```sh
scripts/benchmark.sh --build-only --embedded
run() { scripts/benchmark.sh --no-build --wallets 40000000 "$@"; }
waits='--max-wait 30 --patience 60'
run --dir "$folder" --native --embedded --rate 5000000 --warmup 4 --seconds 20 --bench "$waits"   # b4edeaf4: 1800000
run --dir . --native --shards 2 --replicas 2 --rate 600000,250000,2000 --warmup 4 --seconds 10
run --dir . --embedded --rate 4000000 --warmup 2 --seconds 6 --bench "$waits"                     # b4edeaf4: 1600000
```

**It is not known whether the first ledger of each turn was on disk or in memory.** `$folder` was chosen once for both commits: the disk if 58 GiB were free, and otherwise a tmpfs, where fsync
costs nothing. The line that recorded the choice was lost, because only the end of each turn's output was kept. The other two ledgers were in the checkout.

Figures are in the order of the runs. In each turn of five or six minutes the VM's CPUs waited for their host: 3, 5 and 78 s for b4edeaf4, and 11, 30 and 13 s for 2df7597c.

## One process, overloaded

| | offered a second | finished a second | µs an event | peak MiB |
| --- | --- | --- | --- | --- |
| b4edeaf4, native topics, 20 s | 1,800,000 | 1,265,000; 1,380,000; 1,280,000 | 9.04; 8.21; 8.70 | 8,140; 9,031; 8,024 |
| 2df7597c, native topics, 20 s | 5,000,000 | **2,370,000; 2,822,000; 2,211,000** | **5.91; 5.99; 5.91** | 9,466; 9,652; 9,893 |
| the target | | 5,000,000 | 3.5 | |
| b4edeaf4, HTTP, 6 s | 1,600,000 | 1,500,000; 1,455,000; 1,531,000 | 8.81; 9.19; 8.65 | 6,416; 6,261; 6,407 |
| 2df7597c, HTTP, 6 s | 4,000,000 | **3,154,000; 2,150,000; 3,041,000** | 6.44; 6.59; 6.50 | 7,968; 8,507; 8,171 |

| the backlog | p50, s | p99, s | highest latency, s | longest wait, ms | generator behind |
| --- | --- | --- | --- | --- | --- |
| b4edeaf4, native topics | 6.3; 4.6; 6.4 | 11.3; 8.3; 10.8 | 11.6; 8.6; 11.1 | 951; 670; 625 | yes; no; no |
| 2df7597c, native topics | 16.9; 10.8; 21.9 | 27.0; 25.6; 36.7 | 27.3; 26.0; **37.0** | 1,122; 1,073; **3,023** | yes; yes; yes |
| b4edeaf4, HTTP | 0.4; 0.7; 0.4 | 0.8; 1.3; 0.7 | 0.9; 1.4; 0.7 | 40; 43; 35 | no; no; no |
| 2df7597c, HTTP | 2.3; 4.2; 2.3 | 4.8; 8.9; 4.9 | 4.8; 9.0; 5.2 | 50; 202; 75 | yes; no; no |

The medians are 1.85 times b4edeaf4's on native topics, and 2.03 times over HTTP. b4edeaf4 was only just overloaded over HTTP, so that ratio may flatter 2df7597c.

**The 4,300,000/s of earlier short runs did not appear, and that is not explained.** The ledger used only 13 to 17 of the 32 cores, and the generator about 5. It was offered twice what it finished, so it
worked under a backlog of tens of millions of events, and the generator fell behind and grew to 10,450 to 13,538 MiB. The ledger's folder reached about 30 GiB, against 11 for b4edeaf4's fewer events.
The backlog, the storage and the generator were not told apart, so these are rates under heavy overload, and no top rates.

`--max-wait` was raised from 10 s to 30. The third run's backlog still passed that while it drained. No run was cut short: each of 2df7597c's native runs sent all 120 million events, and each of b4edeaf4's 43.2 million.

## 2 shards × 2 replicas, on native topics

The three rates ran in turn on one ledger, for 10 s each. The log servers' CPU is that of all three.

| | p50, ms | p99, ms | longest wait, ms | nodes, µs an event and replica | log servers, µs an event |
| --- | --- | --- | --- | --- | --- |
| **600,000/s:** the target | 15 | 40 | | 5 | 1.5 |
| b4edeaf4 | 49.9; 49.2; 137.2 | 72.2; 71.7; **565.2, not held** | 46; 57; 384 | 11.7; 11.5; 11.9 | 3.37; 3.33; 2.77 |
| 2df7597c | 35.6; 38.1; 37.4 | 58.9; 67.6; 68.1 | 47; 55; 66 | 9.7; 9.9; 9.7 | **4.03; 3.99; 3.94** |
| **250,000/s:** the target | 10 | 25 | | | |
| b4edeaf4 | 31.4; 29.4; 32.8 | 45.8; 44.0; 81.9 | 42; 31; 38 | 13.9; 13.2; 13.9 | 6.38; 6.37; 6.50 |
| 2df7597c | 24.7; 27.4; 23.7 | 37.9; 46.3; 37.1 | 37; 31; 34 | 10.8; 12.2; 10.2 | 6.63; 7.33; 6.30 |
| **2,000/s:** the target | 5 | 10 | | | |
| b4edeaf4 | 15.4; 15.0; 15.5 | 25.3; 24.4; 25.2 | 35; 32; 35 | 596; 563; 573 | 701; 659; 715 |
| 2df7597c | 15.2; 16.6; 14.8 | 24.7; 28.0; 24.4 | 31; 37; 33 | 562; 680; 543 | 676; 837; 658 |

At 600,000/s 2df7597c takes a quarter off the median latency and a sixth off the nodes' CPU. At 2,000/s nothing has changed, and the log servers use 1.3 to 1.7 cores even there.
All nodes together peaked at 14,600 to 14,800 MiB, against 16,800 to 17,500 for b4edeaf4.

b4edeaf4's run that was not held came in the turn with 78 s of waiting for the host. 2df7597c's slowest HTTP run, and its worst at 250,000/s and 2,000/s, came in the turn with 30 s, but so did its
fastest run on native topics. The waits are known only for whole turns.

## Not verified or timed

`verify` checks results and tables, and no run had a fault, so nothing here tests durability or recovery. Not timed: the highest held rate, any run of 60 s, an offer nearer to what 2df7597c finishes,
other loads, SQL, Kafka brokers, stock clients, HTTP on a cluster, several machines, the disk itself, and any later commit. The rates of single seconds were not kept. Each commit was loaded by its own `bench`.
