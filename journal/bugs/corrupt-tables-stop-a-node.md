# A cluster's node exited when it found its tables corrupt after its start

**How it showed.** In a fault run, sixteen wrong bytes in a block of RocksDB went unnoticed at a node's start. The node met them just after it began to run, and exited, so it needed a supervisor.

**The cause.** Only the start reopened a corrupt state store, which is what sets its tables aside. `Node::mend` passed the error on.

**The fix.** `Node::mend` reopens it too, in a cluster. It goes by the state store's own kind of error, so damage to the checkpoint store never discards tables. An embedded ledger still stops, as its checkpoint store is likely on the same disk.

**What it costs.** A disk that keeps corrupting tables makes its node restore again and again, with an error in its log each time, where it used to exit.

**The test.** `rows_that_prove_corrupt_while_a_node_runs_are_restored_by_that_same_process` in the suite `cluster`.

**The attack.** Its script passed again. By reading, a disk that keeps corrupting tables holds only one set of them aside, and its node logs an error and is not ready during each restore.

**No alert named the cause** of such a loop. A node that sets its tables aside, at its start or later, now raises `tables_corrupt` for an hour, with a count, also while it restores. The test above and `rows_that_prove_corrupt_while_a_node_starts_are_restored_in_that_same_start` look for it, and both fail without it.
