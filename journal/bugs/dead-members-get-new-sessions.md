# A dead member gets a new session from each coordinator

**Found by** independent tests of faults and of restores, by models. It is still open.

**How it showed.** Groups stalled for 84 and 94 s under faults, which is about two default sessions of 45 s. Those runs were not repeated, so this cause only fits them. And a consumer read nothing of a restored ledger in 15 s. In a repeat with librdkafka, a new group and one whose member had left read within 0.5 s. A group that had a member in the backup read after 45.2 s, from the right offset.

**The cause.** The ledger holds a group's members, but not when each was last heard. A node that loads the group gives them all a whole session, and a rebalance waits for them.

**Why it stays.** No fix was built. These were weighed:

| option | why not |
| --- | --- |
| Give inherited members less time | A live member can take a whole session to find its new coordinator. It would lose its partitions and its commits. |
| Let a node remember silence from its last turn as coordinator | The member may have been heard by another node meanwhile. |
| Store each member's silence | That changes the stored record, and adds writes that fail in just the faults that move a coordinator. |
| Drop all members in a restore | In a planned move they are alive, and their partitions would go to others while they still read. |

**The test.** `a_dead_members_session_runs_on_through_a_change_of_coordinator`, which is expected to fail.
