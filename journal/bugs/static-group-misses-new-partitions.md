# A group of static members never read new partitions

**Who found it.** An independent test of Kafka's clients, by a model, with the script
`static_group_never_reads_new_partitions`.

**How it showed.** After the group's leader had restarted, nobody was given the partitions of added lanes.

**The cause.** In most clients only the leader watches for new partitions. The group went on naming the leader's old id,
so no member believed that it led.

**The fix.** A restarted leader is told that it leads, with the members, and from version 9 of JoinGroup to skip the
assignment. Partitions may also have been added while it was down, so the group rebalances if any is unassigned.

**What it costs.** Nothing.

**The test.** `a_static_leader_that_restarts_still_leads_and_misses_no_new_partition`.
