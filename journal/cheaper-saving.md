# Cheaper saving: bit planes, fewer images, larger checkpoints

**Problem.** The duplicate check and all saving may take 1 µs and 220 bytes an event. Short runs showed about 750 ns and 250 bytes, but had no merge and hardly an image.
At 5,000,000 events/s a node began a checkpoint three or four times a second, so it would merge every 40 s, and write each large table's image every few seconds.

All figures are for each event, on a 32-core EPYC VM whose load from other work was 60 to 170. No run reached 5,000,000 events/s, or lasted long enough to merge.

## Bit planes in place of Zstandard

Zstandard built a Huffman table for each column of each block, and searched for matches that were not there. First the sizes were worked out on one real block of each table, in bytes a row:

| | wallets | limits | entries |
| --- | --- | --- | --- |
| Zstandard for each column | 9.4 | 8.7 | 32.5 |
| the bit planes that vary, of the bytes or of their steps | 10.5 | 9.3 | 34.0 |
| **that, or of their ranks by frequency** | **9.1** | **8.5** | **32.4** |
| planes without ranks, or Zstandard where that is smaller | 9.0 | 8.1 | 31.9 |

Steps win on the first byte of a sorted key, which makes up for the lack of a true entropy code. Then both ran in turns on a quarter of that checkpoint, the best of nine, six times:

| | Zstandard | planes |
| --- | --- | --- |
| compressing, ns | 154 to 200 | **50 to 65** |
| decompressing, ns | 79 to 110 | **36 to 51** |
| bytes | 49.6 | 49.8 |

A merge of 128 small deltas went from 475 to 360 ns, and from 35.2 to 36.1 bytes, in one pair of runs. That was before the turning of tiles was rewritten, which should take about 80 ns more off.

**Wrong guesses.** That the compiler would vectorise the turning of bits, as it had that of bytes: it did not, so both now use `wide`. And that sorting by evenly spread bins would halve the sort.
With fixed-size copies of short rows it took 78, 87 and 110 ns against 90, 104 and 124. That is 1% of the budget for 90 lines, so it was removed in the commit after the one that brought the planes.

## Less often

These follow from calculation, and none was timed alone.

| change | what it should save | its price |
| --- | --- | --- |
| A large table's image waits for up to four times its rows in changes, at 4 million for each core. | With 40 million wallets on 32 cores, two thirds of about 110 ns and 25 to 45 bytes. | A restart applies up to that many more rows. That was not timed. |
| A built filter is saved once its log has 64 MiB for each two cores. | Up to 12 bytes, below 500 million rows. | A start inserts more keys, on more threads. |
| The newest 16 row files keep their index in memory, and not 5. | At 5,000,000 events/s, five files span 5 s and refunds come up to 10 s later. Half would have taken 40 µs each, which is 1 µs an event. | Up to 540 MB more, within the same eighth of the memory. |
| A checkpoint begins early at a 64th of the memory, from 256 MiB to 1 GiB. | Each empties the hub's window for about 15 ms, and leaves a file of the log that is copied and not linked. | A longer replay, and a few GB of memory that are touched once. |

## A real process

An embedded ledger with 10 million wallets took 1,500,000 events/s over native topics for 6 s, with a checkpoint every 1.5 s or sooner. These runs were profiled and not verified. Figures are ns, and leave out the first touch of new memory.

| threads | before | after; twice | with 50 million aged entries |
| --- | --- | --- | --- |
| uploading rows, results and records | 393 | 330; 312 | 326, with that touch |
| appending and indexing row files | 178 | 191; 215 | 166, with that touch |
| fetching | 119 | 45; 25 | 411 |
| asking the filter | 36 | under 40 | 106 |
| **all** | **726** | **about 600; 590** | **1,009** |
| bytes written by the process | 249 | 233; 240 | 239 |

Fetching fell because larger checkpoints leave recent rows in the engine for longer, which counts for less at a higher rate. The first touch of memory rose from about 450 ns to 750 in so short a run.
The p50 was 97 ms before, and 174, 344 and 122 after, on about ten free cores. Whether larger checkpoints are the cause is not known.

**With about 280 ns for merging and 40 for images, that is 900 to 950 ns, by calculation.** The bytes come to about 285, so **that target is missed.** They are 100 for the log, 24 for results, 45 for deltas,
54 for row files with their filter and index, 36 for merging, 12 for images, and the rest for records that are copied. An entry is still written three times: to a delta, to a row file, and by one merge.
A layer that lists its deltas' files without rewriting them would save 32 bytes and half of the merging.

## An old ledger

With 50 million aged entries, saving costs 410 ns more, which is 7% of that process's 6 µs, and would be 12% of 3.5 µs. A billion were not run.

- **Aged refunds** are one event in 200, and each took about 70 µs in RocksDB, whose cache of indexes and filters was cold. No function took over a twentieth of that. A new ledger's load has no such refunds.
- **The filter** waited at its prefetch instruction for 85% of its time, as [the resident tables did](rows-in-memory.md). Its prefetches now come back to back. That was not timed on the large filter.

From these runs' files, a billion entries take 30 GB in the checkpoint store. Each replica needs 43 to 51 GB of disk for the rows and their index, and up to 9 GB for the saved filter.
Its memory is 2.4 to 4 GB for the filter and up to 0.8 GB for the newest files' indexes. Entries that came by a restore take up to 1.5 GB more, in RocksDB's cache.
