# A lost segment and an outage of the store stopped a shard

**Who found it.** An independent test of the checkpoint store, by a model, with the script
`lost_segment_and_an_outage_stop_the_ledger`.

**How it showed.** When the store returned, both replicas exited because an old segment was missing.

**The cause.** Saving a part that had been set aside read each partition's oldest index, to learn where retention had
cut it.

**The fix.** It takes those offsets from the catalogs of the checkpoint before, and reads no segment.

**What it costs.** Nothing.

**The test.** `a_part_that_was_set_aside_is_saved_though_an_old_segment_is_lost`.
