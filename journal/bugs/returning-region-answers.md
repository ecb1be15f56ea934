# A region that returned after a failover answered again

**Who found it.** The check of backups and schemas, by a model. Its script is `returning_region_spends_the_same_money`.

**How it showed.** Without a lease, the old nodes were started after a failover, and paid out money that the new ledger had spent.

**The cause.** Only a follower looked for the fence.

**The fix.** The follower's report says how the backup is reached. A node looks there before it starts its first replica, and every 3 s, and halts the ledger if it finds a fence of its own ledger. `backup fence` takes 5.5 s, so a running node that reaches the backup has usually stopped by its end. (`runtime/src/backup/fence_watch.rs`)

**What it costs.** One read of the backup's store for each node every 3 s. A backup whose store is silent delays a node's start by 5 s. Nothing is added to an event's path.

**What is left.** A node that cannot read the backup runs. No fix is possible there without a lease: such a node sees exactly the same whether the other region is down or has taken over. So it must either answer in both cases or stall in both, and the lease is the choice to stall.

**The test.** Those of `tools/cli/tests/backup/returns.rs`, and the last act of `simulate-cluster --backup`.

That act's first runs failed under a lease, in 4 of 33 seeds. The lease read its clock through rustix, which bypasses the C library, so it ran on the real machine's time and never lapsed. It now asks the C library. Real ledgers were not affected.

**The first fix overlooked a fence** if the ledger had a lease from another backup, or `backup.json` was damaged, as an
independent test of it, by a model, found (`returning_region_overlooks_the_fence`). Both are mended, and tested by
`neither_another_backups_lease_nor_a_damaged_root_hides_a_fence`. A lost `fence-begun.json` [hid it too](a-lost-file-hides-the-fence.md).
