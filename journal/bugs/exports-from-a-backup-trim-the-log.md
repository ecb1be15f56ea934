# Exports from a backup of the checkpoint store ruined the real one

**How it showed.** The nodes were down, and `snapshot export` ran several times with a file that named a copy of the store. The fourth export trimmed the order log beyond the real store's newest checkpoint. Nodes on the real store then waited for ever for a newer one.

**The cause.** Each replay takes a checkpoint, and trimmed the log by the oldest that its own store kept. A replay rightly leaves the [lanes' labels](node-on-old-copy-of-store.md) alone, so no mark told the copy from the store.

**The fix.** A replay trims nothing. (`runtime/src/log/order/mod.rs`)

**What it costs.** The log keeps a few small batches for each export, until the nodes run again.

**The test.** `exports_from_a_backup_of_the_store_leave_the_real_one_able_to_catch_up`, which failed without the fix.

**The attack.** It was only by reading. Beside full log disks a replay still appends to the servers' reserve, and its checkpoint needs no trim. But it now gives none of that reserve back, until the nodes run again.
