# A restarted node on a busy machine restored ten times before it ran

**How it showed.** In [run 33017](../runs/fault-runs.md), at a load average of about 480, each restore of small tables took 6 to 15 s, and the node ran after 116 s. Its sibling served meanwhile.

**The cause.** A replica must start from the newest checkpoint, since its peers drop the payloads that an older one needs. So a restore must outrun the checkpoints. But it loaded rows at a low priority,
with a tenth of a busy core, while checkpoints are made at the usual one. The loop that [reads keys](restarted-node-rereads-its-keys.md) also repeated the loop that restores tables, so their rounds multiplied.

Those loops could stop too early as well. They took a checkpoint for the newest if the tables had taken under 5 s and the new keys under 100 ms. With frequent checkpoints, the replica
could then state-sync, read all keys again, and end up in the same place.

**The fix.** A restore that a replica waits for keeps the usual priority. Only preloading for a reconfiguration lowers it. Tables and keys share one loop, which asks the checkpoint store
whether its checkpoint is still the newest. It ends when it is, or when a round is no shorter than the one before.

**What it costs.** A start makes one more listing for each round. A node that restores competes on equal terms with other processes on its machine, as in a local cluster.
A node that cannot load one checkpoint before the next is complete, even so, still state-syncs again and again while that lasts. It could not keep up if it ran either.
If its shard has no other replica, no checkpoint completes without it, so it starts.

**The test.** `a_restore_that_a_replica_waits_for_keeps_the_usual_priority` and `a_replica_does_not_start_from_a_checkpoint_that_was_replaced_while_its_tables_loaded`, in the suite `checkpointing`.
No test counts the rounds, as that depends on their durations. Run 33017 was not repeated at its load.

**The attack.** The loop ends, unless every round outlasts the checkpoints that are kept. But a node that found [keys lost](lost-keys-keep-nodes-down.md) left it early: it read them all again, and started from a checkpoint that was two such reads old.
It could then state-sync until their window had passed. It now goes on to the newest checkpoint, like any other. `a_replica_starts_from_the_newest_checkpoint_though_some_keys_are_lost` failed before.
