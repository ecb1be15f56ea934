# The hub and the new storage beside b4edeaf4

b4edeaf4 and 2c57a423 ran alternately, three times each, on one fresh 32-core AMD EPYC VM that ran nothing else. RocksDB was compiled from source. Each run had 40 million wallets and native topics,
and **`verify` passed on all 15.** None was discarded. They are short, so they do not meet the contract's 60 s, and hold little merging.

```sh
scripts/benchmark.sh --native --warmup 4 --embedded --rate 2000000 --seconds 10    # the hub was offered 4,000,000
scripts/benchmark.sh --native --warmup 4 --shards 2 --replicas 2 --rate 600000 --seconds 20
```

The hub's runs add `--tune 'scheduler="hub"'`. Figures are in the order of the runs.

| one process, overloaded | events/s | µs an event | peak MiB |
| --- | --- | --- | --- |
| b4edeaf4 | 1,339,000; 1,369,000; 1,283,000 | 8.40; 8.34; 8.89 | 6,500 to 6,700 |
| the hub | **2,060,000; 2,691,000; 2,680,000** | **6.93; 7.00; 7.17** | 7,300 |
| the target | 5,000,000 | 3.5 | |

| 2 shards × 2 at 600,000/s | p50, ms | p99, ms | longest wait, ms | µs an event and replica | peak MiB of all nodes |
| --- | --- | --- | --- | --- | --- |
| b4edeaf4 | 53; 48; 49 | 83; 68; 99 | 54; 41; 79 | 11.8; 11.1; 11.3 | 18,100 |
| the planner | 50; 52; 45 | **239, not held;** 91; 79 | 204; 66; 59 | 8.6; 9.8; 8.9 | 16,300 |
| the hub | 35; 42; 36 | 65; 87; 78 | 69; 77; 72 | 9.6; 10.8; 9.7 | 15,000 |
| the target | 15 | 40 | | 5 | |

**The hub doubles the top rate of one process, and is half way to the target.** At 2,700,000/s it takes 19 cores, so 5,000,000 cannot fit until an event takes under 5 µs.
At 600,000/s the fifth of the CPU that is saved comes from frames, rows and storage, since the planner gains it too. The hub takes about 1 µs more than the planner there, and a quarter off the median.

The planner's p99 of 239 is not explained. The VM's CPUs waited 1 to 32 s for their host in each turn of about three or four minutes, and 5 s in that one.

Not timed: the planner's top rate at this commit, HTTP, other loads, the statements example, TPC-C, the log servers' CPU, and any later commit. One of those has the log servers' batches compressed again, which costs each node CPU.
