# A restore of rows that compress well outgrew the node's memory

**How it showed.** A replica was down while 1.5 GiB of such rows were written. With `memory_mib = 512`, each of its starts passed twice that.

**The cause.** A piece of changes was read whole into memory if it was under 16 MiB as the checkpoint store holds it, which is compressed.

**The fix.** The reader counts the rows themselves. At 15 MiB it streams them and the rest into the state store, as it does for a large piece. That replica now comes back within 113 MiB. A resize preloads by the same code.
Merges, exports and copies were read for the like, and hold a block of each layer, or buffers that count uncompressed bytes.
Loading a resident table, from its image or from RocksDB, unpacked a slot of up to 8 MiB on every core at once. It now has a thread for each 64 MiB of the state store's memory. That was reasoned, and has no test.

**What it costs.** Such a piece no longer keeps the cache of its slots warm. A node with many cores and little memory loads its resident tables more slowly.

**The test.** `changes_that_compress_well_are_restored_in_little_memory` in the suite `checkpointing`.

**The attack.** The fix was read, and no fault found in it. A restore of [thousands of unmerged deltas](piled-up-deltas-outgrow-memory.md) still passes the bound.
