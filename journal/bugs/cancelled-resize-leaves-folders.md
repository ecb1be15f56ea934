# A cancelled resize left half-loaded folders

**How it showed.** At 400 GB, the new nodes' folders were still there 12 s after `layout cancel`. On a small ledger, a new node that was down at that moment kept its folder for good.

**The cause.** A standby deleted its tables only if it saw the proposal end. At its start it deletes nothing, as it may hold the tables of a part that it once had.
A node that runs does delete them, also before the fix. The 12 s were probably no leak: a node first finishes the pieces that it is reading, of 48 MiB for each thread, and S3 gave it 12 MB/s. That was only reasoned.

**The fix.** A standby that starts also deletes its tables if a cancelled successor of the current configuration named it, as it would have done had it run.

**What it costs.** A standby reads the ledger's proposals when it starts. One that starts only after a further reconfiguration, or never, still keeps its folder, like any node that was removed.

**The test.** `a_new_node_deletes_what_it_loaded_for_a_cancelled_resize_even_if_it_was_down_then`.

**The attack.** A reviewer only read the change. A standby deletes nothing while a proposal is open, and nothing that it would have kept had it been running.
