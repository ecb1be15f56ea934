# The first figures for the feed, timers, scopes and backups

These are of `215e18a8`, optimized, with the prebuilt RocksDB, on one otherwise idle 32-core VM. Each load ran for 8 to 20 s. Latencies are p50 / p99 in ms.

| what | reached | target |
| --- | --- | --- |
| the feed of wallets and merchants, 2 × 2 at 250,000/s; twice, verified | held. Changes took 22 / 36 and 23 / 35, and results 31 / 46 and 32 / 45 | a p99 of 150 |
| a timer's delay, embedded, with none and with ten million pending | 5 / 7 and 4 / 7. Answers took 2 / 4 in both | a p99 of 100 |
| a million timers at once | They fired in 17.5 s, and answers took 6 / 59. Other timers waited behind them, for up to 17 s | input goes on |
| a backup 80 ms away at 600,000/s; twice, verified | It lagged 190 / 710 and 190 / 790 | a p99 of 1,000 |
| the ledger without and with that backup | 53 / 88 and 50 / 71; **55 / 237 and 55 / 299,** at the same rate | 5% |
| serving 40 million wallets from it | after 32 and 22 s. Those tables were not compared | a minute |
| statements, offered 250,000/s; verified | **225,000/s finished,** and 3,600 pages/s | 250,000 and 5,000 |
| statements at 150,000/s; verified | 42 / 58, and 5,000 pages/s at 39 / 54 | |
| TPC-C, 32 warehouses, offered 15,000 to 60,000/s | **6,300 down to 4,300/s.** PostgreSQL did 13,900 | 100,000, and twice PostgreSQL |
| with 0, 10 and 100% of orders remote | 5,400 to 7,100; 5,300 to 5,700; 4,700 to 6,300 | |
| TPC-C, one warehouse | 5,000/s held at 27 / 58, and 7,500 at most. PostgreSQL did 3,900 | |

With the backup, three and two seconds were slow. Its store shared the ledger's disk, and the runs include its first full copy; we have not separated those.
Extrapolated from 29 s, a day writes 3.5 TB of log in 1.5 million requests, and at most 8.3 TB of checkpoints in 1.4 million.

Under TPC-C the ledger kept only one or two cores busy, **even with no remote orders.** So conflicts between warehouses are not what limits it. Its consistency conditions held in every run.

```sh
scripts/benchmark-feed.sh 20 --shards 2 --rate 250000 --seconds 20
examples/cards/measure.py target/release/cards --pending 10000000 --burst 1000000
scripts/benchmark-backup.py --native --shards 2 --rate 600000 --warmup 10 --seconds 20
examples/statements/benchmark.sh --seconds 20 --rate 150000
examples/tpcc/benchmark.sh --seconds 15 --rates "15000 25000 40000 60000"
```
