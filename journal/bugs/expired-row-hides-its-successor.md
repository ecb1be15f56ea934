# An expired row in the cache hid the next row under its key

**Who found it.** An independent test of storage, by a model.

**How it showed.** An id was used again after its `once_per_id` window. Of 1,000 retries of that second use, 692 paid
again. In a cluster with one restarted replica the two disagreed, and the ledger halted.

**The cause.** An append removed a key from the read cache only if the Bloom filter had it. A renewed filter leaves out
expired rows, and the cache keeps them. So the expired row stayed, was found before the new one, and read as absent.

**The fix.** Every appended key leaves the cache, and the filter has no say. Forgetting the cache at each renewal, or
taking an expired hit for a miss, would have left the cache's truth depending on what a filter may drop.

**Its cost.** Each appended row is sorted by slot and looked for in the cache, on the thread that stores checkpoints.

**The test.** `a_cached_row_that_has_expired_and_left_the_filter_hides_no_later_one`.
