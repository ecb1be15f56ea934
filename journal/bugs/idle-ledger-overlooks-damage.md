# An idle ledger overlooked lost rows, and their repair

**Who found it.** An independent test of the checkpoint store, by a model, with the scripts
`idle_ledger_overlooks_lost_rows` and `mended_store_stays_reported_as_damaged`.

**How it showed.** Deleted files went unnoticed for ten minutes. After a repair, a node went on saying that the store
was damaged.

**The cause.** The look for missing files rested together with the reading of them. Records of damage were reviewed only
after a checkpoint.

**The fix.** A resting node lists its files every 20 s. One that knows of damage reviews the records at every step.

**What it costs.** Three listings every 20 s for each node of an idle cluster.

**The test.** `a_patrol_rests_only_until_a_file_is_gone` and `a_patrol_forgets_damage_that_has_been_mended`.
