# Open files, and room on a node's disk

**Problem.** Files grew with a ledger's age and its number of tables, and restores wrote until the disk was full. Five scripts showed it:
[a journal](bugs/journal-uses-up-the-open-files.md), [many tables](bugs/many-tables-use-up-the-open-files.md), [their stall](bugs/many-tables-stall-a-checkpoint.md),
[a resize](bugs/resize-fills-every-disk.md) and [corrupt tables](bugs/corrupt-tables-block-their-restore.md). Only the chosen options were built. The others were judged by reading.

## Small files that nothing merges

| option | verdict |
| --- | --- |
| Compact the range of the small files | Universal compaction ignores the range, and rewrites the whole table. |
| Compact the table whenever it has too many files | A journal of 100 GB would be rewritten again and again. It stays only for the piles that earlier releases have left. |
| **End each small file with the deletion of a last key** | It then overlaps its predecessor, and RocksDB's own rules merge it. No scan or look-up can meet that key. 100 checkpoints of one row left 100 files before, and at most 16 now. |

Files of over 16 MiB of rows get no such key, so a journal under a heavy load is still written only once.

## The limit

| option | verdict |
| --- | --- |
| Refuse to start under a low limit | Linux's default hard limit is 4,096, and a ledger that has too many files today must start again. |
| Always set `max_open_files` | RocksDB then opens only 16 files at its start, so damage is found late, and later look-ups go through its cache of open files. |
| **Set it unless all files are sure to fit** | It is set below a limit of 8,192, or of 128 for each table, or if the folder already has over half of the limit. |

## Room

A table's size in the checkpoint store is a poor guide to its size on a node. A busy table's layers can be sixty times its rows, and a refusal
must never strike a ledger that would fit. A node's own tables are a poor guide too, as up to half of them can be waste, and a new node has none.

So a restore measures what the first ninth of each table has written, and projects that onto the rest, but never as more than the rest takes in the store. The projection leaves
out pieces that are being loaded and tables that have not begun, so it errs towards going on. That alone was not enough: in the finder's script the first pieces
ran side by side, and left 1 MiB. So each thread also looks at the disk after every MiB of rows.

A node that must restore in order to serve is never refused. It frees all other tables and waits, since nothing else would help.

**Not built: keeping the rows that a node already has.** Hard links would share row files that both copies append to and truncate, and a compaction
would take the room again. Opening the same folder with other slots at the switch would lose the images and filters just when events wait.
The likeliest way is to preload only the slots that a node gains, and to ingest those files into its own tables at the switch.
