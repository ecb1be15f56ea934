# A checkpoint store was mended only by chance, or forgot its damage

**Who found it.** An independent test of storage, by a model, found the first. The others came from reading beside it.

**How it showed.** An idle ledger wrote a lost base again and again, and stayed damaged. After a resize, a shard's plans
could go on choosing a lost base of the old layout over its new one. And a second find replaced the record of a corrupt
file in another table, so the alert could end, and `status` call a restart safe, while that table was still damaged.

**The cause.** Two bases of one checkpoint were ranked by a random number. A layer counted as replaced only once all its
slots were. A record of damage was overwritten, also in memory by a review that had begun earlier.

**The fix.** A salvaged base takes a higher number than its rivals. A plan judges a layer within the slots that it
reads. A record keeps its earlier lines, and an older review changes nothing. Damage is also confirmed under a pin and
only for the suspect tables, so that a slow store cannot retire the checkpoint meanwhile.

**Its cost.** One more listing for each salvaged table, and one more look at a suspect one.

**The test.** `an_idle_ledger_replaces_a_base_of_its_newest_checkpoint_at_the_first_try`,
`a_shard_replaces_its_share_of_a_wider_base_though_that_seems_cheaper_to_read` and
`a_second_find_does_not_make_the_store_forget_a_corrupt_file`.
