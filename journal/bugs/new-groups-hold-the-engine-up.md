# Thousands of new consumer groups made a node send its clients away

**Who found it.** An independent test of Kafka's clients, by a model.

**How it showed.** First commits for 2,800 groups of 48 partitions took two replicas 4.5, 4.8 and 5.4 s. In all three runs one
replica closed its Kafka port.

**The cause.** For each write that grew a group, the engine's thread added up every offset of every group. That can put
one replica seconds behind the other.

**The fix.** Each group keeps its size in memory. Three runs, in turns with those above, took 1.2, 1.2 and 1.6 s, and no port closed.

**What it costs.** Nothing. No verdict or stored byte changes.

**The test.** Only a timed test could show the bug, so the suites have none that fails without the fix.
`restored_groups_leave_as_little_room_as_before` checks that the sizes are right after a restore.
