# Four faults that native topics were left with

All four were found by reading, in [the check of their promises](../runs/native-topics-check.md) and [when they were built](../native-topics-in-the-lanes.md). Options were weighed by reasoning.

**Results changed, and no consumer was told.** After an accepted loss, a lane that had lost nothing ran its batches again without the lost events. Their results kept the history that the batch named, which is Kafka's leader epoch.

| option | verdict |
| --- | --- |
| Give every replayed result the current history | A later restart replays from another checkpoint, so replicas could differ. It also rewinds consumers over results that cannot have changed. |
| **Store the epoch after which each history ran things again** | It is the last whole epoch after a loss, and the newest checkpoint after `results accept-changes`. Sources keep their history, as their records are the same. |

The note is written before the count of waivers. If the command dies between the two, consumers read some results again, which is harmless.

**A paused node took the batches in its sockets,** long after their clients had sent them elsewhere. The HTTP port already counted pauses, and both ports now share that code. A limit under its 5 s would
catch more repeats of producers without idempotence, but would close connections on any starved machine. Those repeats are allowed, and only their lateness was the fault.

**Connections without idempotence filled a partition's table** at 18 a second. Forgetting them sooner, or logging their ends, would change what replicas compute from old batches. So a connection whose batches
were all taken leaves its producer and sequences to the next one. Nothing stored changes. Idempotent producers still have that limit, since their ids are the clients' own.

**One lost `.topics` file blocked a restore,** unless a running node put it back. Computing it again from an earlier checkpoint needs the order log and every node stopped. A second copy costs one small write for each part.

A week of segments is terabytes, and no node has a copy to mend one from. So they are sampled, and not patrolled: one block after each checkpoint.
