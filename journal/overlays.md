# Cheaper storage: one RocksDB key for a slot, and less merging

Overlays [have been removed](images.md).

**Problem.** Once compaction had begun, storage took 5.6 µs of an event's CPU, beside 1.0 for fetches. The goals were 1.2 µs for both, and
350 bytes written an event over all copies. We also wanted rows that are only inserted to be sorted and written once, for the checkpoint and both
replicas. **All three are missed.** Storage now takes 3.8 µs instead of 5.3, it writes nearly as many bytes as before, and each replica still sorts and writes for itself.

Unless it says otherwise, a figure is from a single run on a 32-core AMD EPYC VM at a load average of 100 to 300, with files on tmpfs and stolen time
not recorded. It is the embedded ledger with 10M wallets and `checkpoint_mib = 64`, and events were posted. Those runs are profiles, and were not verified.

The first profile, at 8129be1, was of 15M events at 150,000/s. It gave RocksDB's compaction 2.3 µs an event, ingestion 1.3, merging layers 0.9,
uploading 0.7 and sorting 0.5. RocksDB's cost goes by the number of keys, and not by bytes. And of an event's 3.5 changed rows, 2.5 belong to
resident tables, which nobody looks up in RocksDB.

## Resident tables

| option | verdict |
| --- | --- |
| Keep no local copy, and restore from the checkpoint store | The fewest bytes. But every restart downloads the tables, and one that leaves memory has nowhere to go. Reasoned. |
| Keep the checkpoint's own row files on the local disk | It is the only way to write a row once for all. It needs lookups, compaction and crash safety, which is an LSM tree of our own. Reasoned. |
| Ingest several checkpoints at once | The engine keeps each generation until it is stored, and a restart has more to fetch. Reasoned. |
| **An overlay: a slot's changes are one merge operand** | 36aafaf. RocksDB still does the files, the checksums, the compaction and the crash safety. |

We timed 7297cfe, which already has resident tables, against ea32dad, which has every change of this entry but the waiting fetch. They ran in turn, three times each, on a 32-core
AMD EPYC VM of their own with about a second stolen at most. The embedded ledger took 400,000 posted events/s for 28 s, with `checkpoint_mib = 40`, which made about 96
checkpoints. Every run was verified. Both linked the [prebuilt RocksDB](prebuilt-rocksdb.md) and ran under `perf`, so the table compares them, and gives no figure for a release.

| medians, for each event | before | after |
| --- | --- | --- |
| RocksDB's compaction, µs of CPU | 1.58 | 0.71 |
| ingestion | 1.48 | 1.01 |
| uploading | 0.98 | 0.87 |
| merging layers | 0.68 | 0.62 |
| sorting | 0.47 | 0.36 |
| fetches | 0.19 | 0.20 |
| **all storage**, with the range of the runs | **5.34** (5.30-5.54) | **3.79** (3.59-3.83) |
| the whole process | 12.4 | 10.7 |
| bytes of the state store, less about 24 for the starting tables | 123 | 114 |
| bytes of deltas, merged layers and results | 55, 31, 26 | 55, 30, 26 |
| p99 of each run, ms | 183, 50, 60 | 48, 52, 49 |
| ready after a kill, s; and its CPU, s | 2.8; 72 | 1.6; 34 |

With the order log's 180 bytes and two replicas, that comes to about 520 bytes an event. No cluster was measured.

A lookup in an overlay reads and merges a whole slot. So a table that leaves memory is flattened into plain rows, and a large fetch waits for that, or
for the cache, instead of starving it (939fbe6). We restarted a ledger of 25M rows with `memory_mib` cut from 6000 to 1000. It was ready in 14 s, events
then waited 3.2 s once, and `verify` passed. A table that outgrows memory under load takes the same path, which only the state store's tests have run.

RocksDB publishes an ingested file's sequence number a moment after compaction can see the file. With plain rows that could hide only rows that nobody
is fetching, as [store-ingestion](store-ingestion.md) says. With operands it would hide a slot's older changes too, so we hold a snapshot meanwhile. That
comes from reading RocksDB's source, and no test shows it. We planted eight other bugs by hand, such as clearing the overlay before its rows are
flattened, and the tests caught each one.

A review then found that merging the overlay of one hot slot could take hundreds of MiB. A checkpoint that changes more than 1 MiB of a slot now
bypasses the overlay (4117d36).

The label's format went from 1 to 2, as an older binary would overlook the overlay and read old rows. A folder of format 1 still opens.

## Tables that are only inserted into

We also sent their rows through the overlay, and flattened a sixteenth of the slots at each checkpoint (81fb992). A filter for each operand kept lookups
of absent keys out of it. A model of RocksDB's rules promised 1.7 rewrites of a row instead of 2.9, over 1,000 checkpoints. We then gave the state store
alone 19,200 random rows of 42 bytes in each checkpoint, over 128 slots. The CPU includes up to 0.25 µs for making the rows.

| for each row, after 200 and 1,000 checkpoints | µs of CPU | bytes written |
| --- | --- | --- |
| **plain rows**, with no cache | 1.04, 1.17 | 65, 64 |
| batched, with no cache | 1.29, 1.71 | 103, 110 |
| **plain rows**, cached whole | 1.28, 1.58 | 67, 65 |
| batched, cached whole | 1.47, 2.03 | 98, 111 |

So it was removed (e65335c). **The wrong guess** was the same as in [fewer-bytes](fewer-bytes.md): RocksDB rewrote far less than the model says. Its threads
have the lowest priority and a rate limit, so on that busy machine it probably fell behind, and merged many runs at once. We did not count the runs.
On a quiet machine, and at billions of rows, batching may yet win.

The model also ruled out RocksDB's other way of picking runs, by similar size. With even checkpoints it halves the rewrites. With checkpoints whose sizes
vary widely, it rewrites each row hundreds of times.

## The checkpoint store

Its formats and its garbage collection are as they were. An import of 20M rows gave the same bytes before and after.

- **Threads** (6a8ff3b). One thread sorted and then uploaded, at about 1.1 µs an event, so no node could pass about 900,000 events/s. Each step now gets as many
  threads as its pace needs, up to a quarter of the cores. The files don't depend on their number. The gain in rate was not measured apart.
- **Later merging** (35d76ab). Merging a table that is only inserted into frees no space. A merge now tries a few slots first, and if it would drop under an
  eighth of their rows, older layers wait until they are outgrown tenfold. In a model, a row is then rewritten 1.7 times instead of 2.4 after 1,000
  checkpoints, and 2.6 instead of 3.5 after 9,000. A restore reads up to twice as many layers. No run was long enough to show either.
- **Fewer comparisons and copies** (3c98a85, 47d2fb5). They account for the table's gains in sorting, uploading and merging, and were not timed apart.

## What would do more

Each row is still merged in the checkpoint store at least once, because a part can be deleted only when a layer stands in for each of its tables. Deltas
and results alone are 80 bytes an event, and the order log is 180. So 350 leaves the two replicas 90, which is one copy each of the new entries and nothing else.
It takes both of the first two options above. Larger checkpoints would help everywhere, at the price of a longer replay.
