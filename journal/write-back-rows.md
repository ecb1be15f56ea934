# Holding changed rows until a checkpoint

## The problem

A node's disk may only ever hold a complete checkpoint, so every row written since then must stay in
memory: at 250,000 events/s, about 8 million rows every 10 s. Three things must not pause the engine's
thread: taking a checkpoint's changes out, freeing them afterwards, and growing the index. And a row that
is prefetched for a later epoch must not be stale when it is lent.

## Options

These were weighed by reasoning, and only the last was built.

1. **One cache with pins and dirty marks.** One lookup a row. But a checkpoint must copy out millions of
   dirty rows as of one epoch, and eviction is row by row, all on the engine's thread.
2. **The same, with a log of changes beside it.** No copy at the checkpoint, but hot rows are logged every
   epoch, and eviction remains.
3. **Generations over a clean read cache** (`241dcb8`). A row gets a cell in the open generation when an
   epoch first needs it. A checkpoint seals the generation, which is handed over by pointer, and is dropped
   whole once stored. A fetch is made only for a key that no generation holds, so it cannot be stale. The
   price is a lookup in each live generation, and a copy into the read cache.

## What we measured

Profiles of two nodes of 4 × 2 with 40M wallets, offered 500,000 events/s, on a 32-core Xeon (Emerald
Rapids) VM shared with builds, at `44e15fb`:

| share of a node's CPU | spent on |
| --- | --- |
| 23% | the kernel zeroing fresh pages |
| 13% | finding and adding cells, nearly all of it waiting for memory |
| 6% | the application: parsing and rules |

`953e259` answers both. The allocator keeps freed memory for longer than a checkpoint interval, and the
index is our own, so that 64 lookups can wait for memory together.

## Wrong guesses

- We took allocation to be free because it was only a few large blocks a second. The allocator gave each
  dropped generation back to the system, and on these VMs touching a fresh gigabyte takes 2 s.
- We expected a stock hash table to do, as its control bytes fit in the CPU's cache. Hits do not: each is
  three dependent misses, one after the other.
