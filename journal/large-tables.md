# Billions of rows: making them, storing them, and running beside them

All figures are single runs on a 32-core Xeon (Emerald Rapids) VM shared with builds, at a load average
of 130 to 250. Nothing here was run at full size or on separate machines.

## One S3 server is too slow

Results were the largest thing that a checkpoint uploaded. The `zstd` and `lz4` commands were run on
840,000 made-up results of 168 bytes, in which each random id appears twice.

| option | bytes a result | CPU a result |
| --- | --- | --- |
| LZ4 (before 1121c84) | 65 | 0.27 µs |
| Zstandard `--fast=1` | 55 | 0.33 µs |
| Zstandard 1 | 33 | 0.63 µs |
| **Zstandard 1, matches of 7 bytes or more, a table of 4,096** | 31 | 0.36 µs |

Files are also spread over several locations by a hash of their path, while documents stay in the
first, so no conditional write or proof about collection had to change. A location per shard was the
other option, reasoned only: slots move between shards, and one shard's restore would use one server.

## Making four billion entries

A row's slot is a hash of its id, and files are sorted by slot. These were reasoned; the last was built.

| option | why not |
| --- | --- |
| Write CSV and import it | 400 GB of text, and as much again to sort it. |
| Draw ids until one falls in the wanted slot | 4,096 hashes a row, and no way back from an id to its number. |
| **Hash every number, and keep the gaps between those in the wanted slots** | Chosen. Two bytes a row, and one sweep for every 200M rows. |

70M entries took 13 s and about 40 CPU seconds into an S3 server, in 850 MB (0e9c83a). They were 3.0 GB
there and 3.4 GB in RocksDB, restored in 8.8 s with `cores = 4`. The sweeps' share grows with the table.

A base is now named after its source instead of at random, so that another run or machine finds its
pieces. A failed load therefore deletes nothing: its files may be those of a load that succeeds.

## Running with `memory_mib = 1024`

One node, 1M wallets, Kafka and S3 on the same machine. The files stayed in the page cache, so **no
figure here includes a cold disk**. With 70M entries at 50,000 events/s, 0.2% of keys missed the cache
once the filters were built. After a kill the node was ready in 3.3 s, results paused for 4.4 s, and the
filters were back after about 25 s. `verify` passed on 11M events and 83M streamed rows in 26 s.

The parts that are counted came to under 600 MB, yet the process held twice that.

| option | entries, events/s | resident in MB, steady | at most, clearing a backlog |
| --- | --- | --- | --- |
| keep freed memory for 30 s (0e9c83a) | 70M, 50,000 | 1,230 and rising | not run |
| ask the allocator to collect near the bound | 70M, 50,000 | 970 fresh; 1,300 after a backlog | 1,630 |
| **also let it return 64 KiB at a time** | 40M, 100,000 | 820 to 1,110 | 1,460 |
| also halve the bound on unsaved bytes | 40M, 100,000 | 860 to 1,030 | 1,310 |

The wrong guess was that collecting would be enough: with huge pages the allocator returns only whole
2 MiB ranges. The last option was dropped, since it still passed the setting, and the median wait over
the run with the backlog rose from 1.8 s to 6.4 s. So the setting stayed a target, until [memory-bound.md](memory-bound.md).

Two changes were reasoned and not measured apart: a start no longer waits for the scan of a table that is
far larger than the cache, and that scan no longer fills the cache with whichever rows come first.

## One slow upload ended `generate`

At 400 GB, two of 32 `generate` processes died of an upload that took 30 s, and `machines.sh` then waited for them in silence. The S3 library retries for only 5 s, which suits a node, as it repeats
whole operations. Retrying each range of slots would have served `generate` alone, since an export cannot take back half a piece. So since 7105e89 the long commands repeat each *request*, for up to ten minutes.
That begins with the store's first answer, so a wrong address still fails at once.

A machine that fails leaves a note in the first S3 server, which the others look for every 10 s of waiting. Only its author deletes the note, when it tries again. If every machine did so as it
started, a late one would erase the news of an early failure.

**Not done:** an interrupted export starts again. To resume, it would have to pin its checkpoint beyond its own life, and would then lack events that were acknowledged before the second call.
