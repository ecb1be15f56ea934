# `layout apply` took away what a restore had kept

**Who found it.** An independent test of the operator's tools, by a model. Its script is `layout_apply_after_a_restore_rejects_events`.

**How it showed.** A cluster was restored with a file that had no `[streams]`, `[schemas]` or `[change_feed]`. It inherited all three, and the next plain `layout apply` turned them off. Valid Avro events were then rejected as `malformed`.

**The cause.** `layout apply` takes silence for a wish. An embedded restore completes its own file, but a cluster's file is the operator's.

**The fix.** `init` prints the missing sections, and notes in the store that the file lacks them. `layout apply` refuses to take anything away until it has once been given a file with them all. Demanding a flag for every withdrawal would have broken the documented way to turn a feed off. (`ledgerline/src/inherited.rs`)

**What it costs.** Turning an inherited feed off takes two runs of `layout apply`.

**The test.** `a_restored_cluster_loses_nothing_that_it_inherited_to_the_file_that_never_listed_it`.
