# Row files: a table that mostly gets new rows writes each once

**Problem.** A new row was sorted, built into a sorted file, put into two filters and the cache, compressed, and after 1,024 checkpoints merged.
Every checkpoint added a sorted run, which each look-up beyond the cache had to ask. So the cost of an event grew with the ledger's age.

**The choice.** Such a table's changes are appended to files as they come, on top of whatever RocksDB has of it. RocksDB merges only an index of five bytes a row,
with about twenty entries to a merge operand. [The state store's README](../crates/state/README.md#row-files) describes it.

## Figures

`crates/state/examples/measure_inserts.rs` runs the state store alone. A row has a key of 20 bytes and a value of 24. One event in twenty also reads and changes a row of the last twelve checkpoints.
Figures are CPU time on two cores of a 32-core EPYC VM whose load was 50 to 500, with a prebuilt RocksDB and a warm page cache. Every fetch was checked for its row's presence.
*Before* is `907449e5`, and leaves out sorting, which the engine's side did.

With 4 GiB of memory and 40 checkpoints of a million rows, old and new in turns:

| | before | row files |
| --- | --- | --- |
| **ns a row in all** | 1,546; 1,332; 1,226 | **427; 446; 378** |
| writing | 670; 585; 620 | 180; 177; 153 |
| other threads, which index and merge | 58; 47; 41 | 48; 69; 55 |
| asking the filter | 48; 39; 39 | 28; 33; 25 |
| fetching recent rows | 751; 646; 512 | 165; 161; 139 |
| bytes a row written; kept | 56; 53 | 65; 62 |
| MiB of memory, in one run | 524 | 312 |
| a restart, ms | 358; 267; 104 | 224; 408; 216 |
| an old row, µs | 97; 89; 85 | 47; 69; 43 |

With 256 MiB and 500 checkpoints of 100,000 rows, one run each. Files are a tenth of their full size then, so these 94 have the merging of about 500 million rows.

| | before | row files |
| --- | --- | --- |
| ns a row in all | 1,789 | **533** |
| writing and committing; other threads | 701; 36 | 230; 127 |
| fetching absent keys that pass the filter; recent rows | 339; 673 | 34; 110 |
| bytes a row written; kept | 54.9; 52.4 | 73.9; 62.0 |
| a restart, ms | 2,173 | 1,214 |
| an old row, µs | 1,170 | 210 |

**The budget of 250 ns is missed.** Without the reading of recent rows it comes to 240 to 285. Of the writing, about 55 ns go to the page cache, 55 to the filter and its growth, and 25 to encoding.

**A row keeps about 8 bytes more disk than before,** which misses that goal too. Blocks are no smaller than RocksDB's, and the index comes on top. On the other hand no compaction needs the table's size again.

**A billion rows were not run.** From these figures they take 62 GB of disk, where they took 53. Memory is 2.4 to 4 GB for the filter, as before, and about 0.3 GB for indexes,
where the cache and RocksDB's filters took 2.3 GB.

RocksDB compacts at the lowest priority, and these cores were never idle. So the index probably had more than its six runs when old rows were read. Each costs about 5 µs.

## The options

Only the chosen one was built here. The figures for the first three are from a separate trial of RocksDB alone, on 105 million rows.

| option | |
| --- | --- |
| Ingest whole rows, as before | 630 ns a row |
| A file of rows, and a RocksDB key for each | 383 ns. RocksDB's cost is for each key. |
| A file of rows, and buckets of the index as merge operands | 61 ns |
| Give RocksDB each checkpoint's index | Buckets can be no more than a checkpoint's rows over 16. A look-up at a billion rows would read 100 KB or more, and small checkpoints would pay for each key. |
| **Give it each full file's index, and keep the newest in memory** | The cost does not depend on a checkpoint's size. The same memory finds recent rows, so none is copied to the cache. |
| Save the newest file's index with each checkpoint | 5 to 8 bytes a row more. Reading a file or two again at a restart takes about 0.1 s, beside the filter's loading. |
| Free space by copying live rows to a new file | Each row needs a look-up to tell whether it lives, and scans would still need an order. |
| **Free it by folding the oldest file into RocksDB** | It costs what ingesting did. The same step serves a table that turns to updates, one that becomes resident, and the repair of a checkpoint store. |

An old state store needs no conversion, since row files lie on top of it. A restore from nothing still loads sorted files.

## Smaller steps

- Prefetching the filter's blocks a fixed distance ahead, in place of loading them in bursts, took asking it from 43 to 32 ns, and halved the time to rebuild it. Those are single runs.
- So a built filter is now saved when a fifth of its log is new, and not an eighth. By calculation that writes 16 bytes a row in place of 26.
- Reading the index past RocksDB's cache took an old row from 52 to 38 µs, in single runs.

## Wrong guesses

- That folding frees the space by itself. The table was still mostly inserted into, so RocksDB left the folded files unmerged. A wasteful table is now compacted early.
- That a table without a filter should fold. One whose filter was only being rebuilt began to fold everything.
- That waste can be judged against the row files alone. After a restart a few checkpoints are written again, which would have made a huge table compact. It is judged against the whole table.

## What is left

- The filter's log takes 5 bytes a row, and the index has most of the same bits. One could serve for both.
- A row from a restore is looked for in the index first.
- Nothing slows appends when the index's compaction falls behind.
- The cluster simulator's tables are tiny, so a quarter of its seeds call `append_eagerly`. Real sizes are tested only in `crates/state`.
