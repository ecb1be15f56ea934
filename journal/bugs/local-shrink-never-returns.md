# A local cluster that was stopped while it shrank never came back

**How it showed.** `local resize` to fewer shards was killed just after the approval. `local up` and `local resize` then waited
for ever.

**The cause.** Once a resize was approved, they started only the nodes that stay. But the switch needs a replica of each old
shard.

**The fix.** They start the old nodes too, until the switch has been made.

**What it costs.** Nothing.

**The test.** `a_shrinking_cluster_that_is_stopped_between_the_approval_and_the_switch_comes_back`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
