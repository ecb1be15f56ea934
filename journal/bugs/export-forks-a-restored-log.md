# An export beside restored log disks made a recoverable loss permanent

**How it showed.** The nodes were down, and the log servers came back on old disks. An export on another machine replayed the short log, and wrote its checkpoint
into the live store. Putting the newer disks back then no longer lifted the halt.

**The cause.** The replay is a node, and so appends, checkpoints and publishes. It checks the log against the nodes' folders only if they are on its machine, and
took their absence for consent.

**The fix.** If a lane has resumed and has no record since, no node has checked it. The replay then needs the folder of a node of that lane's shard, and otherwise
fails before it writes anything. Writing to a scratch store instead would still have passed a short history off as every acknowledged event.

**What it costs.** After a restart of the log servers, an export from another machine needs the nodes to run. The replay now needs [every replica](dead-witness-allows-two-histories.md), by its
folder or by the notes that a clean stop leaves in the store.

**The test.** `an_export_far_from_the_nodes_folders_writes_no_checkpoint_of_a_log_that_may_be_restored`, which failed without the fix.

**The attack.** A healthy ledger of two shards, whose log servers had restarted, was exported and ended beside its nodes' folders with no refusal. Reading found one way past the check, a replica at hand that had fallen behind, which is now closed.
