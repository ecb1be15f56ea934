# Only the uploader sorts, and files stay sorted

**Problem.** Both replicas copied and sorted every changed row, and hashed the result, though one uploads and a resident table needs no sorted rows.
[The plan](hub-design.md#saved-changes-between-the-storage-and-the-checkpoints) was to upload a range's writes as they lie, unsorted. **We measured that, and kept the sorted files.**

## Each choice

`cf3aec7a` has the program. It makes an eighth of Tallyway's writes for one checkpoint: 5 million wallets with a Zipf exponent of 0.6, their limits, merchants and entries. It leaves a
busy row's repeats within an epoch in, which the engine drops. Figures are the best of three on one core of a busy EPYC VM, in ns and bytes **for each event**. Each step adds to the one above it.

| | 10 s at 600,000/s | 10 s at 5,000,000/s |
| --- | --- | --- |
| bucketed by slot, as any file must be for a resize | 44 ns, 112 bytes | 38, 112 |
| then as written, with LZ4 | +149, 76 | +139, 75 |
| then as written, by columns | +266, 59 | +303, 59 |
| or repeats dropped by a hash table | +72, 89 | +61, 69 |
| **or sorted, which drops them too** | **+94, 89** | **+101, 69** |

| sorted, and then | 10 s at 600,000/s | 10 s at 5,000,000/s |
| --- | --- | --- |
| LZ4 | +130, 67 | +102, 53 |
| Zstandard 1 | +237, 59 | +240, 48 |
| only the bytes that differ from the row before | +117, 66 | +84, 52 |
| **columns, as before** | **+197, 48** | **+197, 40** |

- **Writes as they lie take 112 bytes,** which is over the budget before any merging. Each repeat would also be read again by every merge and restore.
- **Sorting costs only 22 to 40 ns more than dropping the repeats** in the cheapest other way. That is a hundredth of an event's budget. Unsorted files would need a second reader, which holds a whole slot of every layer, and would move the sort into restores.
  So restores, exports, backups, resizes and repairs read what they did.
- **Compression stays,** and is [now quicker](#a-grid-compresses-in-half-the-time). It was the dearest step, and entries gain least: 13 bytes for 110 ns. But that is 6% of the bytes that an event may write, and 3% of its CPU. A buffered write costs 2 ns a byte on this VM, and a backup copies each byte again.

## What changed

- Replicas compare a sum of their writes' hashes, which the engine keeps. A part that an earlier release left in an unfinished checkpoint is still compared by its sorted rows.
- The uploader sorts a range into buffers that it uses again, and keeps no sorted copy. The other replica sorts only the tables in RocksDB.
- Images are due by the number of changed rows, which nobody now knows without sorting. The number of writes is up to three times as large, so the rows are counted in a sample of slots.
- A layer of 128 MiB or more, of a table that is hardly overwritten, waits until the newer ones are thirty times its size, and not ten. By calculation, that spares a 400 GB table its second rewrite.

**The price** is that the sum vouches for the writes, and no longer for the very bytes that are uploaded. A bit that flips in the uploader's memory before the sort used to halt the ledger. It now reaches the file, as one that flipped during compression always could. [That check has been restored.](row-sums.md)

## A grid compresses in half the time

[Bit planes](cheaper-saving.md) have since replaced its use of Zstandard.

Turning rows into columns took two fifths of the time, byte by byte, and Zstandard spent much of the rest on columns that are constant or random.

**The first try failed.** Moving the same columns in squares of 8 by 8 bytes took only 4% off the turning and 11% off its inverse, by a profile. Each row's two parts and its ragged end cost as much as before.

**So short rows are padded to one width,** lengths and all, and eight whole rows turn at once, in loops that the compiler vectorises. A constant column is stored as its byte, and one whose sample looks random as it is. Wider rows, keys of
several lengths and blocks of under 256 rows keep the older form. Row files have version 3, and version 2 is still read. With the program above, at 600,000/s, the best of nine, twice in turn:

| for each event | columns | grid |
| --- | --- | --- |
| compressing, ns | 249, 196 | **150, 107** |
| decompressing, ns | 89, 96 | **66, 76** |
| bytes | 48 | 48 |

Deltas and merged layers in a folder also bypass the page cache, as segments do. That was not timed for rows.

## In a cluster

One shard of two replicas, with its store in tmpfs and 2 million wallets, took 100,000 native events/s on four busy cores, with a checkpoint every 3 s. The two builds ran in turn, and all six runs were verified.
These are ns for each event, of both replicas together, from 12 s of a profile. The newer build also has [compact results](results.md), which the uploading threads save too, and the new resident tables.

| threads | `b4b83b40` | now |
| --- | --- | --- |
| sorting ahead of the upload | 502, 439, 474 | 123, 101, 116 |
| uploading rows, results and records, now with most of the sort | 1,427, 1,143, 1,125 | 604, 724, 607 |
| ingesting | 1,346, 1,382, 1,397 | 1,346, 1,497, 1,362 |
| images | 178, 173, 182 | 207, 232, 200 |

Why images take more was not looked into.

## Merging

A sixty-fourth of the tables, 128 deltas of 600,000/s, in tmpfs, once for each form, side by side on a machine with a load of over 100. Wallets and limits shared one table there, which compresses worse.

| for each event | columns | grid |
| --- | --- | --- |
| merging, ns | 485 | 386 |
| its bytes | 32 | 33 |
| reading the merged entries, ns | 66 | 50 |
| uploading, with the sort and the page cache, ns | 542 | 569 |

The last row contradicts the table before it. It was taken under a profiler, which the other form was not, and was not repeated.

**So the target of 300 ns with merging is missed.** By the parts, an event takes about 250 ns and 48 bytes, and merging adds about 390 ns and 33 bytes. Nearly half of a merge goes to reading rows of resident tables that a later
delta replaces. A base that is written from memory would spare that, but it would rest on one replica's word. The other half is the one rewrite of each entry, which only bounds the number of layers.

## A backup and the p99: not explained

With a backup, the p99 was [over three times as high](runs/benchmarks-new-features.md). The guess was the copying of checkpoints: eight files of 16 MiB at once, which the backup's store syncs on the ledger's disk.
A follower was made to spread a checkpoint's files over up to 5 s. **That it lowers the p99 is not shown.** The machine had a load of 60 to 140 from other work throughout.

| trial | what it showed |
| --- | --- |
| `b4b83b40`, embedded, 100,000/s on four cores, once | A p99 of 74 ms without a backup and 123 with one. The only slow second was about when the first copy ran. |
| The same in turn with the even pace, six runs | Before: 166 without, and 84 and 172 with. After: 209 without, and 737 and 330 with. Other trials shared the cores, so this is noise, or worse. |
| A process that syncs 32 KiB every 10 ms, while a follower copies 200 MB; five times each | The p99 of a sync was 10 to 14 ms in both. The follower's peak was 225 to 242 MiB before, and 104 to 110 after. The copy took 9 to 11 s, and then 11. |
| The same beside 512 MiB of plain files, written eight at once or evenly; four times each | 13 to 18 ms alone, 15 to 21 in a burst, and 16 to 18 evenly. |

So on this VM's disk a burst hardly delays a sync. That leaves the cores that the benchmark's S3 server and relay take in a burst, and the log servers' reads from disk for a follower that is behind.
`scripts/benchmark-backup.py --store-dir` puts the backup on another disk.

### The pace is deleted

One build of the ledger, on the hub, had 5 million wallets and a backup 80 ms away. The follower started with the load, so each run includes its first full copy. Runs took turns, ahead of other work on a busy machine, and were not verified.

| p99, ms | no backup | paced | not paced | not paced, with the backup in memory |
| --- | --- | --- | --- | --- |
| 2 x 2 at 600,000/s for 6 s, with a checkpoint every 2 s | 122, 87 | 91, 100, 128 | 131, 113, 86 | 76, 85 |
| 1 x 2 at 200,000/s for 9 s | 60 | 49 | 64 | |

The first two pairs seemed to show that the pace helps, and the others did not. With a backup on the same disk the mean is within a tenth of that without one, and equal runs differ by half.
**The factor of three did not come back, so its cause is still not known.** The two best runs had the backup off the ledger's disk, which points there. The first measurement had eight times the wallets in its first copy, and larger checkpoints.
