# A restarted static, cooperative consumer left partitions with nobody

**Found by** an independent test of clients, by a model. The script is `restarted_cooperative_member_strands_partitions`.

**How it showed.** A member was killed while it gave up a partition, and restarted within its session. The group was `Stable`, and nobody read that partition.

**The cause.** That member was due to begin the second round of the rebalance. It got its reduced assignment back instead, as only a leader's restart looked for partitions without an owner.

**The fix.** Every static member's restart looks for them, and begins a rebalance if there is one.

**What it costs.** A group whose assignor leaves partitions out on purpose rebalances whenever a static member restarts.

**The test.** `a_static_member_that_restarts_between_two_rounds_strands_no_partition`.
