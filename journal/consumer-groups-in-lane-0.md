# Consumer groups are lane 0's state, and no table

**The problem.** A ledger that [serves its own topics](kafka-server.md) must keep groups' offsets and generations as durably as events, and must fence a coordinator that has been replaced.
The first plan was a system table with a system stream, whose transactions would do the fencing.

| option | for | against |
| --- | --- | --- |
| A system table | It holds any number of groups. | Tables and streams are stored by their positions, and applications that exist never declared this one. So it needs a second kind of id in every place that indexes them. Exports, `verify`, samples and results would all have to leave it out, and listing groups needs a scan. |
| A hidden topic, as in Kafka | It reuses produce and fetch. | It needs compaction, and a new coordinator must read it before it answers. |
| **A field of `LaneState`, with an intake** | Checkpoints, restores, the comparison of replicas and changes of lanes carry it already. It took about 350 lines. | It is written whole into every manifest, so it must be bounded. |

Only the last was built, so there are no figures for the others. A request is ordered as an operator's decision is, and answered when its epoch is done. `LaneState` is cloned for every batch, so the groups are behind an `Arc`, and a write copies only the map of pointers.
The bound is 8 MiB. We have not timed checkpoints near it. If that shows, give the groups a file of their own that is written only when they change.

## Fencing

The generation alone is not enough, for two reasons. A gateway repeats a request that is not answered, and a late copy of one commit could undo the next. And since a new coordinator [no longer rebalances](native-failover.md), two coordinators can share a generation.

So a write names the epoch in which its coordinator last read or wrote the group, and is refused if the group was written later. It also has a random id, by which a copy of the newest write is confirmed again.

**Our first version kept one such epoch for the whole node.** Any read of any group then advanced it, so a node that woke from a pause could apply an old commit from its socket over newer ones. We found that by reading, and no run showed it.
A coordinator now also drops commits whose clients have gone while it loaded the group.

The engine's simulation has rival coordinators that read an offset and commit the next, and checks that no read falls below what was confirmed before it began.
