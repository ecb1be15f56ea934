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
  So no format changed, and restores, exports, backups, resizes and repairs read what they did.
- **Compression stays.** It is the dearest step, and entries gain least: 13 bytes for 110 ns. But that is 6% of the bytes that an event may write, and 3% of its CPU. A buffered write costs 2 ns a byte on this VM, and a backup copies each byte again.

## What changed

- Replicas compare a sum of their writes' hashes, which the engine keeps. A part that an earlier release left in an unfinished checkpoint is still compared by its sorted rows.
- The uploader sorts a range into buffers that it uses again, and keeps no sorted copy. The other replica sorts only the tables in RocksDB.
- Images are due by the number of changed rows, which nobody now knows without sorting. The number of writes is up to three times as large, so the rows are counted in a sample of slots.
- A layer of 128 MiB or more, of a table that is hardly overwritten, waits until the newer ones are thirty times its size, and not ten. By calculation, that spares a 400 GB table its second rewrite.

**The price** is that the sum vouches for the writes, and no longer for the very bytes that are uploaded. A bit that flips in the uploader's memory before the sort used to halt the ledger. It now reaches the file, as one that flipped during compression always could.

## What failed

Moving columns in squares of 8 by 8 bytes, a word at a time, took 4% off the transposing and 11% off its inverse, by a profile. The time goes to each row's lengths and to Zstandard's tables. It was not kept.
