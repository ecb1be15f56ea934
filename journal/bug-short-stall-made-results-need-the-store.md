# After a short stall of a broker, results waited for the checkpoint store

**How it showed.** On a starved machine, `chaos` with seed 904861238737344 had 9 partitions give no result during an outage of the checkpoint store, half a minute after a broker's restart. Its logs were not kept,
and the same seed then passed, so that this was the cause is only reasoned. The fault itself is shown by the test.

**The cause.** Since [an earlier fix](bug-unwritable-results-stopped-all-sources.md), a partition that took no result for 5 s let go of all its checkpointed results, however few. It then needed the store to publish anything.

**The fix.** A stalled partition keeps its results in memory until they pass its share of a quarter of the backlog's bound. So stalled partitions still hold back no events.

**What it costs.** That much memory, which was within the bound already. A partition with more results than that still waits for the store.

**The test.** `a_few_results_of_a_stalled_partition_stay_in_memory`, which failed without the fix.
