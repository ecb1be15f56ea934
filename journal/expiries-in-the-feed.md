# Expiries in the change feed

## The problem

A snapshot and the feed since must equal any later snapshot, so a row that expires needs a delete, with its whole row, by the next checkpoint. But nothing happens when a row expires.
Its owner lends it as absent from then on, and RocksDB drops it in some later compaction, at another time on each replica.

## Options

Only the last was built, so there are no measurements to compare.

| option | why not |
| --- | --- |
| Publish the delete when a transaction next meets the row | Most such rows are never touched again. |
| Publish each row's deadline, and leave it to consumers | No existing sink would act on it. |
| Compare checkpoints | It reads the whole table every 10 s, and cannot order a delete before the insert that reuses its key. |
| A timer for each row | Timers go by calendar time and fire late, so a snapshot would lack a row that the feed still has. |
| Owners keep a heap of deadlines | They would have to fetch each row before RocksDB drops it, and every shard would send every holder one more payload an epoch. |
| **The holder of a row's partition keeps a copy of it** | Chosen (`611c0ff0`). |

The holder already sees every write to the row, in order. It needs no message and no read, and publishes an epoch's expiries before that epoch's changes.

## What it costs

- A copy of every live row of such a table. At first that was all in memory, outside the node's budget; see below.
- Each holder reads the whole table from the checkpoint store at every start and state sync, since partitions do not follow slots.
- Such a shard renders its epochs one at a time. Others render several at once.

A put that leaves a row as it was makes no change, but does move its deadline. So executors capture such writes too, for tables that expire (`the-feed-misses-a-renewal`).
Scripts seldom write the same value twice, so `--expiry` alone did not catch that bug in some dozens of seeds. With `--resends`, seed 6 did.

## Bounding the copy

An embedded ledger with `memory_mib = 512` took 200,000 rows of 4 KB, and its process reached 1,242 MiB.

| option | verdict |
| --- | --- |
| Count the copy toward backpressure | Not built. Input would wait until rows expire, which can take days. |
| Keep only keys, and fetch a row when it is due | Not built. The keys are still unbounded, and another shard owns the row. |
| **Put the rows beyond a share into a scratch RocksDB,** by key and by deadline | Chosen. It has no log or fsync, as every start builds it anew. A table that fits never opens it. |

The same run then peaked at 438 MiB. After a kill, its feed had exactly 200,000 inserts and 200,000 deletes, each with the right row.
It is slower: loading took 29 s against 9, and the restart 22 s, once each on an overloaded machine with an unoptimised build.

The first design reported a failed disk as a malformed payload. That counts as a divergence, and would have halted the whole ledger, so it has a `Stop` of its own.
The simulator gives each process room for none, a few or all of the rows, so replicas that keep them in different places must agree.
