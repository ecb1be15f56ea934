# Release 0.3.0 beside b4edeaf4, and beside the first baseline

Each comparison ran two commits alternately, three turns each, on a fresh 32-core AMD EPYC VM that ran nothing else. RocksDB was compiled from source, and the ledgers were on disk.
Figures are in the order of the runs, and none was discarded. The runs are short, so they do not meet the contract's 60 s. Each commit was loaded by its own `bench`.

## The other interfaces

d082e802 is 0.3.0 before its last fixes. **Its medians are 1.3 to 3.0 times b4edeaf4's, and it meets none of these targets.**
In each turn of three to five minutes the VM's CPUs waited for their host: 22, 197 and 21 s for b4edeaf4, and 6, 312 and 6 s for d082e802. Most loads were slowest in the second pair.

```sh
cargo build --release --locked -p ledgerline-cli -p bank -p statements -p tpcc
examples/statements/benchmark.sh --binary "$PWD/target/release/statements" --wallets 1000000 --lines 10 --seconds 10 \
  --rate 350000                                                          # b4edeaf4: 250000
examples/tpcc/benchmark.sh --binary "$PWD/target/release/tpcc" --warehouses 16 --seconds 10 \
  --rates 20000 --clients ""                                             # b4edeaf4: 8000, with --clients 32
scripts/benchmark.sh --no-build --dir . --native --embedded --wallets 10000000 --warmup 2 --seconds 6 \
  --load all-fx,one-group --bench '--max-wait 30 --patience 60' --rate 1500000   # b4edeaf4: 1000000
target/release/bank serve --dir l --from t --listen 127.0.0.1:7070 &     # t/accounts.csv has a million rows
wrk -t8 -c2000 -d8 --latency -s requests.lua http://127.0.0.1:7070       # once with posts, once with reads
scripts/benchmark-backup.py --no-build --dir . --native --shards 2 --wallets 5000000 --rate 600000 \
  --warmup 3 --seconds 10                                                # only d082e802
```

wrk posted `{"from":N,"to":M,"amount":1}` to `/v1/streams/transfers/events`, and read `/v1/tables/accounts/rows/N`, with accounts drawn evenly.

| finished a second | b4edeaf4 | d082e802 | ratio of medians | the target |
| --- | --- | --- | --- | --- |
| statements, 2 × 2 | 251,910; 220,817; 198,121 | 295,930; 237,556; 310,584 | 1.3 | 600,000 |
| its pages, of 5,000 offered | 5,211; 3,559; 3,190 | 3,780; 3,020; 3,881 | | |
| TPC-C, one process | 6,724; 6,553; 4,700 | 19,501; 13,500; 19,533 | 3.0 | 30,000 |
| all-fx, one process | 695,747; 487,384; 860,015 | 1,340,351; 878,423; 1,413,220 | 1.9 | 3,000,000, on a cluster |
| one-group, one process | 853,021; 656,141; 979,721 | 1,504,347; 1,132,943; 1,496,641 | 1.8 | 3,000,000, on a cluster |
| single HTTP posts, not verified | 110,065; 82,997; 114,751 | 183,720; 145,548; 179,589 | 1.6 | 250,000 |
| point reads, not verified | 190,144; 123,398; 195,340 | 254,921; 162,237; 242,715 | 1.3 | 400,000 |

PostgreSQL ran TPC-C in b4edeaf4's turns, with 32 clients, and finished 11,184, 5,160 and 14,687 a second on 12, 6 and 14 cores. No other number of clients was tried, and its tables were not checked.
Both ledgers kept about one core busy under TPC-C.

| | b4edeaf4 | d082e802 |
| --- | --- | --- |
| all-fx: µs of CPU an event | 8.68; 11.30; 7.36 | 6.72; 8.09; 6.52 |
| all-fx: p99, ms | 3,670; 8,323; 1,655 | 950; 5,636; 803 |
| one-group: µs of CPU an event | 7.32; 9.05; 6.32 | 5.33; 6.32; 4.98 |
| one-group: p99, ms | 1,466; 4,456; 371 | 213; 2,834; 79 |
| peak MiB after both loads | 3,692; 3,647; 3,740 | 5,203; 5,785; 5,652 |
| posts: p50 / p99, ms | 17.6 / 28.7; 23.0 / 37.1; 16.9 / 27.6 | 10.4 / 18.1; 13.2 / 21.9; 10.6 / 18.5 |
| reads: p50 / p99, ms | 9.9 / 16.8; 15.3 / 25.9; 9.6 / 16.3 | 7.5 / 13.3; 11.6 / 22.0; 7.9 / 13.7 |

Every run of statements, all-fx and one-group was verified, and TPC-C's consistency conditions held in all six. wrk reported no error status and no socket error, but nothing checked its answers.

**Some offers were too low to show a top rate,** which makes the ratios rough. d082e802 finished all that it was offered of one-group in its first and third turns, and 98% of TPC-C.
b4edeaf4 finished all of statements in its first turn, and 98% of one-group in its third. Of the loads with a fixed offer, only d082e802's third run of one-group was held.

### A backup that follows

All six ledgers finished 600,000/s on 2 × 2, and were verified. The backup's store was on the ledger's disk, 80 ms away, and each run includes the first full copy.

| d082e802 | no backup | with a backup | the target |
| --- | --- | --- | --- |
| p50, ms | 33.3; 49.4; 34.6 | 36.4; 68.6; 37.4 | |
| p99, ms | 52.5; 94.2; 52.7 | **82.9; 241.7, not held; 91.1** | a fifth more |
| longest wait, ms | 53; 57; 49 | 48; 194; 77 | |
| nodes, µs an event and replica | 8.2; 9.5; 8.6 | 8.6; 9.2; 8.8 | |

A backup raised the p99 by 58%, 157% and 73%. Its lag had a p99 of 2,500 ms in the second turn, and 510 in the third. Their restored clusters served after 17.8 and 13.3 s.

**The first turn's restore did not finish.** The whole script had a limit of 130 s, which ended it at "Starting the nodes". The equally quiet third turn took 90 s in all, so this restore had probably waited about 50 s.
Its logs were not kept, and it is not known whether it was slow or stuck. The script left about 4 GB on the disk. It may also have left that cluster running beside the later turns of both commits.

## Beside the first baseline

12f2cd7 is the first baseline, and e131f614 is 0.3.0 before its last tuning and fixes. The host's waits were 0.1, 1.7 and 1.0 s in 12f2cd7's turns, and 1.6, 71 and 10 s in e131f614's.
These runs posted HTTP batches to one process. All nine were verified, and all were overloaded.

```sh
scripts/benchmark.sh --dir . --embedded --wallets 40000000 --warmup 3 --seconds 10 --rate RATE
```

Some of them also had `--bench '--max-wait 30 --patience 60'`. The runs in SQL had `--app examples/sql/tallyway.sql`.

| | offered a second | finished a second | µs an event | p99, ms | peak MiB |
| --- | --- | --- | --- | --- | --- |
| 12f2cd7 | 300,000 | 248,762; 292,523; 276,975 | 7.58; 6.84; 7.26 | 3,867; 979; 1,983 | 5,230; 5,702; 5,693 |
| e131f614, Rust | 3,500,000 | **2,612,695; 2,693,715; 2,568,536** | 6.59; 7.36; 6.97 | 7,635; 8,290; 8,978 | 8,296; 8,320; 8,365 |
| e131f614, SQL | 2,500,000 | 1,345,658; 986,805; 1,223,312 | 10.51; 12.05; 10.46 | 12,714; 17,695; 13,566 | 7,140; 6,803; 6,978 |
| the target | | 5,000,000 | 3.5 | | |

The median in Rust is 9.4 times the baseline's, at about the same CPU an event. The generator fell behind in 12f2cd7's first run.

PostgreSQL 18.6 ran in e131f614's turns, with its own tuned stored function and not the SQL file. Its balances agreed in every run.

```sh
scripts/compare.sh --postgres BIN --ids random --seconds 10 --warmup 2 --runs '900000:8:200 40000:8:200 900000:32:1'
```

| PostgreSQL | |
| --- | --- |
| 8 clients with batches of 200: finished a second | 81,780; 75,660; 87,600 |
| the same at 40,000/s: p50 / p99, ms | 6.9 / 18.5; 6.2 / 18.2; 6.8 / 21.3 |
| 32 clients with single events: finished a second | 11,994; 11,452; 11,475 |

TigerBeetle was not run again, as no package of its server was found for that VM.

## Native topics, with 40 million wallets

34cf426b is the release but for one condition that applies only in a split. **It meets no target. It is slower than b4edeaf4 at 2,000 events/s,** by about 1 ms at the median and a quarter of the nodes' CPU.
The VM's CPUs waited for their host for 2, 36 and 3 s in b4edeaf4's turns of six minutes, and for 20, 5 and 8 s in 34cf426b's. `verify` passed on all twelve ledgers.

Each turn had two ledgers, from a copy of `scripts/benchmark.sh` that runs several rates for different times on one ledger. Its options were `--dir . --native --wallets 40000000 --bench '--max-wait 30 --patience 60'`.

| one process | finished, thousands a second | p50, ms | p99, ms | µs an event | bytes written an event |
| --- | --- | --- | --- | --- | --- |
| 1,000,000/s for 8 s: b4edeaf4 | 1,092; 1,001; 999 | 84; 54; 57 | 660; 78; 85 | 9.8; 8.7; 9.0 | 331; 353; 351 |
| 34cf426b | 1,000; 1,000; 998 | 38; 37; 44 | 74; 84; 518 | 6.8; 6.6; 7.0 | 249; 249; 242 |
| 2,000,000/s for 8 s: 34cf426b | 2,002; 2,001; 2,064 | 47; 48; 63 | 70; 71; 655 | 6.0; 6.0; 6.3 | 238; 238; 238 |
| 1,600,000/s for 30 s: b4edeaf4 | 1,199; 1,444; 1,292 | 5,538; 1,557; 3,834 | 11,469; 4,915; 8,651 | 9.6; 7.8; 8.3 | 320; 322; 305 |
| 3,200,000/s for 30 s: 34cf426b | **2,431; 2,377; 2,272** | 3,457; 5,997; 4,686 | 13,828; 14,352; 16,319 | **5.7; 5.8; 6.0** | **236; 234; 237** |
| the targets | 5,000 | | | 3.5 | 220 |

The bytes are the process's `write_bytes` over each step, for each event offered. At their tops, b4edeaf4 peaked at 7,300 to 9,200 MiB and 34cf426b at about 10,000.
34cf426b used only 14 of the 32 cores there, and wrote about 560 MB/s. So **the disk may be the next limit,** but it was not timed by itself.

| 2 shards × 2 | p50, ms | p99, ms | the slowest event, ms | µs an event, both replicas |
| --- | --- | --- | --- | --- |
| **600,000/s for 60 s:** the targets | 15 | 40 | | 10 |
| b4edeaf4 | 43.5; 50.4; 46.6 | 63; 91; 72 | 134; 137; 169 | 19.9; 22.6; 21.1 |
| 34cf426b | 36.4; 33.8; 34.0 | 74; 61; 61 | 185; 129; 121 | 18.9; 17.6; 17.6 |
| **250,000/s for 8 s:** the targets | 10 | 25 | | |
| b4edeaf4 | 28.4; 30.1; 27.8 | 43; 48; 43 | 56; 69; 56 | 25.8; 25.9; 25.1 |
| 34cf426b | 26.1; 23.0; 24.4 | 44; 37; 39 | 73; 58; 64 | 23.4; 20.1; 21.6 |
| **2,000/s for 8 s:** the targets | 5 | 10 | | |
| b4edeaf4 | 14.8; 15.0; 15.0 | 24.6; 24.6; 24.2 | 33; 34; 29 | 1,057; 1,045; 1,043 |
| 34cf426b | 16.0; 15.4; 16.1 | 26.9; 26.0; 27.5 | 37; 36; 57 | 1,308; 1,190; 1,311 |

All nodes together peaked at 21,100 MiB with b4edeaf4, and at 16,000 to 16,300 with 34cf426b. The log servers' CPU was not kept, and there was no time for SQL on native topics.
[the-hub-alone](the-hub-alone.md) has the former for 2df7597c.

## The archive and the wheel

`scripts/release.sh` built both at dc923804, and `checks/release/install.sh` passed. Each then ran 250,000 events/s over native topics for 8 s outside the checkout, once, with 4 million wallets, and `verify` passed.
The archive's 2 × 2 cluster had a p99 of 34 ms, and the wheel's single process 31. `checks/release/from-scratch.sh` was not run.
