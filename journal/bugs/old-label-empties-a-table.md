# An old label made a table read as empty

**Who found it.** An independent test of storage, by a model.

**How it showed.** Only `store/label` went back by a few seconds. The ledger started without a word, and 99% of a table
was absent. A payment of 1 to an account with 500 left 1, also in the checkpoints.

**The cause.** A start checked only that RocksDB was not older than its label. Only the label said that a resident table
had been deleted from RocksDB, or that RocksDB held rows of no checkpoint.

**The fix.** [The seal](../label-and-seal.md), a row in RocksDB, lists the labels that describe it. Any other label
counts as corrupt tables: a cluster's node restores them, and an embedded ledger names the step.

**Its cost.** One more small file is ingested when a table leaves RocksDB, and two for a checkpoint that is flushed
early.

**The test.** `a_label_from_before_rows_were_given_up_is_refused`, and
`every_mode_of_the_state_store_keeps_every_row_through_restarts_and_old_or_lost_files`, which puts back each kind of
file.
