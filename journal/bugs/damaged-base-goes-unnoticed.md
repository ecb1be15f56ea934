# A flipped bit in a large base raised no alert

**How it showed.** One bit of a base of 500,000 rows was flipped. Thirty checkpoints later there was no alert, and without its own tables the ledger did not start.

**The cause.** Only merges and restores read a base, and a large one is merged once in hours or days. The periodic look for lost files read no rows.

**The fix.** That look is now a patrol. Each step also reads some of the files that the newest checkpoint needs against their checksums, until a pass has read them all.
What it finds goes the way of a lost file: an alert, no deleting or trimming, and a new base from a node's own tables. The order is random, so frequent restarts still reach every file.

**What it costs.** Each node reads up to about 3 MiB/s from the checkpoint store, also while idle, or more if its shard has over 250 GiB. It plans one more restore every 20 s. The effect on latency was not measured.
Damage can lie unseen for two passes, which is up to two days for the largest tables.

**The test.** `a_patrol_finds_any_flipped_bit_in_one_pass_and_blames_no_whole_store` in the suite `checkpoint_store`, and `a_corrupt_base_that_no_merge_reads_is_written_anew` in `embedded`.

**The attack.** Under load with a checkpoint every 20 ms, a flipped bit in a base of 1.5 million rows was found after 18 s, and mended 2 s later.
