# A lost `ledger.json` went unnoticed until no node could start

**How it showed.** By reading. Running nodes never read `ledger.json` or their configuration's proposal again. With either lost or corrupt, `status` called a restart safe, and a node that restarted stayed down.

**The cause.** The patrol knew only rows, keys and results.

**The fix.** A node keeps the bytes of both as it read them, and its patrol puts them back as it does [keys](lost-keys-keep-nodes-down.md), only into a store of its own history.

**What it costs.** Two small reads and a listing every 20 s. If they are lost while no node runs, it takes a backup, of any age.

**The test.** `a_patrol_puts_back_the_identities_without_which_no_node_starts` in the suite `checkpoint_store`. It failed before.
