# Remembered producers took a node past its memory, and kept new ones waiting

**Who found it.** An independent test of a node's bounds, by a model. The wait was a recorded limit.

**How it showed.** 16,000 producers in 64 partitions took `memory_mib = 512` to 750 MiB
(`remembered_producers_overrun_memory`). Yet a partition with 16,384 recent producers took no new one, however much
memory was free (`many_producers_keep_new_ones_waiting`).

**The cause.** A producer took about 250 bytes in each partition, and each checkpoint cloned them all. The only limit
was a count for each partition, since replicas must agree on it and may differ in their memory.

**The fix.** Producers are packed into pages that a checkpoint's copy shares. The replica that cuts a batch compares
them with its budget, and logs whether room is ample, short or used up. All replicas judge that batch by this, and older
batches by the old count. The first script's node now takes 343 MiB. Forgetting producers sooner was rejected, as a
retry of a first batch would then run twice.

**What it costs.** Each produced batch rewrites a page of up to 1 KiB. New producers still wait when the memory for them
is used up.

**The test.** `a_large_crowd_takes_little_memory_and_is_forgotten_idlest_first` and
`new_producers_wait_only_for_memory`.
