# Layers that refer to nothing, and collection without locks

**Problem.** `entries` is to reach 12.5 GB a shard, while a checkpoint adds well under a thousandth
of that. `wallets` is small and rewritten all the time. Any replica may write or delete, including
one that has just woken from a long pause, and slot ranges will move between shards.

## Bases

These options were reasoned, not built.

| option | why not |
| --- | --- |
| A base per shard every *n* checkpoints | Rewrites 12.5 GB to fold in a few dozen MB. |
| A base when the deltas equal it | Over a thousand deltas to list and merge at a restore. |
| A tiered tree, with a manifest that names its files | A paused writer can publish a manifest that names files collected meanwhile. Only a lock or a trusted clock prevents it. |
| **Tiered layers that each stand alone** | Chosen. |

A layer's name gives its table, slots and epochs. Laid over any epoch of its interval it gives the
right rows, so the overlapping layers of replicas that merged differently are all usable. A layer is
deleted only when one of strictly higher rank covers it, which two collectors can never see in
opposite ways.

A test grows a table by 96 deltas of 1 MiB, and holds merging to under three times the bytes added
and the store to twelve parts and twelve layers. A base at every merge would write 6.5 times.

**A wrong guess.** A grace period seemed enough for files that have no index yet. It is not: the
writer may wake later, publish a base whose files are gone, and so get the good layers deleted. The
collector now first creates that index itself, empty, and the writer's conditional create fails.

Keeping every checkpoint for a grace period was dropped too. A period that covers the slowest
restore multiplies the store's size at all times, so readers pin what they read.

## The row file

Measured with `crates/tables/examples/archive_speed.rs`, at the commit that adds this entry, on a
32-core Xeon (Emerald Rapids) VM shared with builds. The load average was 30 to 60, and these are
single runs. The rows were made up, with sparse ids; the store was a folder, with fsync.

| per row, deltas of 2.5M rows | sort and digest | encode and upload | read | key and value | stored |
| --- | --- | --- | --- | --- | --- |
| `wallets` | 115 ns | 70 ns | 40 ns | 17.9 B | 19.9 B |
| `limits` | 74 ns | 134 ns | 38 ns | 19.2 B | 14.7 B |
| `entries` | 174 ns | 180 ns | 102 ns | 43.4 B | 45.4 B |

LZ4 was expected to pay everywhere. Rows are already compact and ids are random, so it saved a
quarter only on `limits`, whose upload it made about twice as dear. A writer now keeps a compressed
block only if it saves that much, and after a miss stores 31 blocks without trying.

| 82M rows, 2.6 GB of CSV, pinned to 8 of those cores | time |
| --- | --- |
| import | 11.9 s |
| export as CSV, on 4 threads | 9.5 s |
| export as Parquet, on 4 threads | 6.6 s |

The process peaked at 0.7 GB. DuckDB found the same counts and column hashes in the input and in
both exports, and Parquet written by DuckDB and by pyarrow loaded back to the same rows.
