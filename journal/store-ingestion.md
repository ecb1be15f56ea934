# The store changes by whole files, and a label moves last

**Problem.** A checkpoint changes several tables, and RocksDB's Rust interface ingests into one column
family at a time. A kill or a power loss can fall between two. A jump can also begin a restore while
the old replica's checkpoint is still being taken in.

## Atomicity

These options were reasoned, not built.

| option | why not |
| --- | --- |
| One write batch with the epoch in it | Every row goes through the write-ahead log, a memtable and a flush. |
| All tables in one column family | Compacting small, busy tables would rewrite the huge one. |
| **Ingest table by table, then replace a label** | Chosen. |

Only complete checkpoints are ingested, so a row that is ahead of the label is one that every restore
from the label's epoch sets again. Nothing is ever undone. The label also holds RocksDB's sequence
number, because RocksDB takes a shortened manifest for an unfinished write, and opens as it was earlier.
That number [was not enough by itself](lost-manifest-tails.md).

A restore or a checkpointer writes through a numbered `Writer`, and only the newest one works.

A restore first replaced slots by ingesting a range deletion and the new rows in one call. That was
taken to be atomic for readers, until the race test saw rows vanish, about once in 170 runs on two
cores. A lookup honours a file's range deletions before their sequence number is published, but not
its rows. Making readers wait for such an ingestion (`80715ad`) still left 2 failures in 1,060 runs,
for a reason that was not found. So a restore now walks the old rows and deletes them one by one.
That passed 547 runs, which is too few to prove that the rarer failure is gone.

A later review of the cache's versions, loads, warming and jumps found no way to a wrong row. Its one
suspect was that a compaction drops overwritten rows before the new ones' sequence number is published.
About 40 runs of 1,500 ingestions, some with the threads' wake-ups delayed on purpose, did not show
that. Nor could it reach a result: the engine fetches no row that a checkpoint under way changes, and
the cache takes that checkpoint's rows afterwards.

The review did find that a disk from an abandoned history, after the archive was put back from a
backup, passed for a merely old one. Comparing with the manifest of the disk's epoch would not do, as
only three are kept, and a node that was down for a minute would restore everything. So each manifest
carries chained digests of its last 2,048 ancestors (about 60 KB), and the label names the newest
checkpoint before any of its rows go in. That costs a second label and one more read of the manifest
for each checkpoint (reasoned, not measured).

Bases were first meant to come from a RocksDB snapshot. The archive merges its own layers instead
(see `archive-layers.md`), so a damaged disk cannot reach it and no snapshot holds old files.

## Costs

`measure_store` at `c6fe095` and `9e49a18`, on a 32-core Xeon (Emerald Rapids) VM shared with builds:
8 threads, an archive in a folder, files in the page cache, checkpoints of 2.5M events.

| step | time |
| --- | --- |
| restore 82M rows to an empty disk | 3.1-5.6 s |
| restore 121M rows, 8.6 GB | 14 s |
| open the store again | under 0.1 s |
| warm the cache with 82M rows | 2.4-4.7 s |
| sort a checkpoint, CPU per event | 0.3-1.0 µs |
| write and ingest its files and update the cache, CPU per event | 1.1-3.3 µs, 2.1 on average over 14 |
| compaction in those 14 checkpoints, CPU per event | 0.4 µs |

The last figure is young: `wallets` had not yet been rewritten whole. Longer runs were not measured.

## Priority

Background threads run at nice 10 and RocksDB's at 19. At 19 a thread gets a seventieth of a busy
core, and checkpoints would starve at the load that needs them most. This was reasoned; its effect on
the tail was not measured, nor was that of the limits on compaction's and merging's bytes a second.

## A failed write to RocksDB's manifest

RocksDB then refuses every later ingestion, unless the disk was full. Its Rust interface does not tell which write failed, so any
other failed ingestion now closes the store, and the node recovers as after a restart. Opening RocksDB again under the warm cache
was the other option, reasoned only: it is a second path, and leaves fetches with no database while the disk still fails.
The test first passed without the fix, because RocksDB does get over a failure of the short record that begins an ingestion.

## A full disk

The embedded ledger ran under load with its store on a 300 MB file system, which was filled and freed
eight times. Staging and compaction both failed, checkpoints resumed each time, and `verify` passed.
