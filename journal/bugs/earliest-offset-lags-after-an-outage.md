# After an outage of the store, nodes offered records that retention had deleted

**Who found it.** An independent test of the checkpoint store, by a model. It saw this once, and left no script.

**How it showed.** While checkpoints that had been set aside were uploaded, nodes reported an earliest offset at which
fetches failed.

**The cause.** A node served from the catalogs of its newest part, and ignored those of the older ones as they
completed. Only those had been trimmed.

**The fix.** It takes over where their partitions begin.

**What it costs.** Nothing.

**The test.** `the_earliest_offset_follows_the_retention_while_parts_that_were_set_aside_drain`.
