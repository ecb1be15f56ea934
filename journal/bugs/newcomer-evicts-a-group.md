# A newcomer with another assignor evicted a group after a failover

**Who found it.** An independent test of Kafka's clients, by a model, with the script
`newcomer_evicts_a_group_after_a_failover`.

**How it showed.** The healthy members were refused with `INCONSISTENT_GROUP_PROTOCOL` and kept their partitions, while
the newcomer got them all too.

**The cause.** A new coordinator does not know its inherited members' protocols, so it admitted any newcomer, and then
judged the members by that one.

**The fix.** When an inherited member joins again, the newcomers that share no protocol with it are refused.

**What it costs.** The group still rebalances once.

**The test.** `a_new_coordinator_lets_no_joiner_with_another_assignor_evict_the_members`.
