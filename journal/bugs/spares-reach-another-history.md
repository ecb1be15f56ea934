# A forgotten node wrote its parts into a ledger that had started over

**How it showed.** An attack on [the spare copies of keys](lost-keys-keep-nodes-down.md) replaced a running node's checkpoint store with that of a new ledger, which had not yet reached the node's epoch.
Within 20 s the node had "put back" a part of its own there, and the new ledger no longer started. A store that is put back from a backup under a paused node is open to the same.

**The cause.** A spare counted as needed if its epoch lay within the newest manifest's window of keys, whatever history that manifest was of.

**The fix.** A node puts back only the files up to the checkpoint that its own tables hold, and only if the newest manifest's lineage includes that checkpoint.

**What it costs.** A node mends nothing while its tables hold rows of an unfinished burst, or are over 2,048 checkpoints behind.

**The test.** `a_node_puts_nothing_into_a_store_that_has_started_over` in the suite `checkpointing`, which failed without the fix.

**The attack.** It was only by reading, and found nothing. Tables that hold no checkpoint yet pass for every history, but then no spare is old enough to be put back.
