# What the fixes from b4edeaf4 to 61b87ddd cost

b4edeaf4 and 61b87ddd ran alternately, three times each, on one fresh 32-core AMD EPYC VM with 128 GiB and an ext4 disk. It ran nothing else.
RocksDB was compiled from source. After the builds, 16 processes were started to [touch](../fresh-memory.md) 4 GiB of memory each. No run was discarded.

```sh
scripts/benchmark.sh --build-only
scripts/benchmark.sh --no-build --native --shards 2 --replicas 2 --wallets 40000000 --rate 250000 --seconds 60 --warmup 10
```

**Every run held 250,000 events/s for 60 s, and `verify` passed each,** on 17.5 million events and a final snapshot of 99.5 million rows.

The rows are in the order of the runs. Times are in ms, and CPU is in µs an event, over all processes of a role.
The longest wait is the longest time that a partition with events outstanding went without a result.

| commit | p50 | p99 | p99.9 | slowest | longest wait | nodes' CPU | log servers' CPU | nodes' peak MiB | s that the CPUs waited for the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b4edeaf4 | 30.3 | 88.6 | 132.1 | 176 | 77 | 27.13 | 6.34 | 15,820 | 2.5 |
| 61b87ddd | 29.7 | 45.1 | 52.0 | 64 | 37 | 27.51 | 6.66 | 15,770 | 1.1 |
| b4edeaf4 | 28.4 | 43.5 | 50.4 | 67 | 34 | 26.85 | 6.61 | 15,717 | 1.7 |
| 61b87ddd | 31.9 | 48.6 | 71.2 | 93 | 43 | 29.74 | 7.01 | 15,734 | 4.3 |
| b4edeaf4 | 30.8 | 46.8 | 59.9 | 79 | 41 | 28.55 | 6.85 | 15,523 | 1.2 |
| 61b87ddd | 28.9 | 44.0 | 50.4 | 63 | 34 | 27.04 | 6.63 | 15,791 | 0.8 |
| **median, b4edeaf4** | 30.3 | 46.8 | 59.9 | 79 | 41 | 27.13 | 6.61 | 15,717 | 1.7 |
| **median, 61b87ddd** | 29.7 | 45.1 | 52.0 | 64 | 37 | 27.51 | 6.66 | 15,770 | 1.1 |

## What this shows

No cost exceeds the runs' spread: each median of latency, CPU and memory at 61b87ddd lies within the range of b4edeaf4. Nor is there a gain.
The nodes' median CPU is 1.4% higher, while one commit's runs differ by 6 to 10%. So a cost of a few percent is not ruled out.
The p99 of 88.6 came from the first run on the VM, and is not explained.

`scripts/demo.sh --seconds 20 --no-browser` also passed, in a fresh checkout of 61b87ddd. It took 290 s with its build, and the payment that it sent with `kcat` was applied.
The other commit's set-up had run first, so the demo did not start from a bare machine. Its latencies were not kept.

## What it does not show

The figures cover all fixes together, under the standard load at one rate, on one machine and without faults.
The top rate, low rates, long runs, HTTP, an outside Kafka, an embedded ledger, backups, restores and change feeds were not measured. Nor was any commit after 61b87ddd.
