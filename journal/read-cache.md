# A cache of whole slots, and a filter for the rest

The cache [now keeps only recent rows](images.md).

**Problem.** An event reads about 2.4 rows among 82M small ones, and one key of `entries` that is
almost always absent. The whole node has 12 µs for it. Early trials put a present key in RocksDB at
8-14 µs, and the skew is too mild for a cache of recent rows to hit.

All figures are CPU per key on a 32-core Xeon (Emerald Rapids) VM, shared with builds and mostly
overloaded, so differences under 20% are noise. They come from
`cargo run --release --example measure_store -- FOLDER 40000000 0 8000 6` at `9e49a18`, with the
numbers changed as stated: 4 threads, 512 keys a fetch, Zipf(0.6), files in the page cache.

## Present keys, 82M rows of 8 + 10 bytes

| option | µs | bytes a row |
| --- | --- | --- |
| RocksDB alone, one sorted run | 12 | |
| RocksDB alone, after 6 / 14 checkpoints | 22 / 33 | |
| a `HashMap` of boxed keys and values per slot (a throwaway trial) | 0.31 | 90 |
| the same with keys and values of fixed size, inline | 0.17 | 33 |
| packed records and 4-byte cells, one lookup at a time (`GROUP_KEYS = 1`) | 0.56 | 28 |
| **the same, 32 lookups in step** | **0.18-0.25**, and 0.3 after updates | **28**, and 33 after updates |
| the same with 1,500 MiB, which holds about half of the rows (`8b33104`) | 7-11 | |

The two maps were timed as bare lookups, the others as whole fetches. Fixed sizes would be as good,
but rows have none. Packed records take any row, and their order is their age, which is all that
eviction needs. They cost a second wait for memory, so lookups advance in step and the waits
overlap. Plain loads do that; no `unsafe` prefetch is needed.

## Absent keys

| option | µs |
| --- | --- |
| RocksDB's partitioned Bloom filters, after 2 / 6 / 8 / 14 checkpoints | 3-6 / 8.5 / 10 / 29 |
| a slot that is whole | 0.07-0.25 |
| **one Bloom filter per slot**, 100M entries on 2,000 MiB; 0.05% go on to RocksDB | **0.11** |

RocksDB asks a filter in every sorted run, at 1 µs or more each. Ours spans all runs, so compaction
can be lazy. It takes 10 to 20 bits a row, and a scan of the slot at each start and each doubling.
Until that scan, and for a table too large even for a filter, the first row of the table applies.

## Never waiting

Slots are changed by threads of low priority. One that lost the CPU while it held a slot would stall
nearly every fetch, as each touches hundreds of slots. So a reader only tries the lock, and a busy
slot is a miss. In a run of the embedded ledger, 524 of 51M keys went to RocksDB.

## Wrong guesses

- An absent key in RocksDB was taken to cost 1-2 µs. That holds for one or two sorted runs only.
- "Smallest table first" looked stable. With room for one of `wallets` and `limits`, the loaded
  one measured slightly larger than the other's estimate, so each evicted the other and 88% of
  lookups missed. Memory that a table already holds now counts in its favour: 44%.
- It also gave a third of a tight budget to a young `entries`, whose rows are hardly ever read. A
  table that is mostly asked for absent keys now goes last.
- Overlapping the waits of updates, and rebuilding slots without searching, were expected to save a
  quarter of a checkpoint's cost. Side by side it went from 2.0 to 1.8 µs an event, within the noise.
  The largest single cost is the kernel zeroing pages for slots that grow.
