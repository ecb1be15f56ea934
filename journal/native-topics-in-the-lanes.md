# How native topics join the lanes

**The problem.** Through an outside Kafka no run on separate machines held a p99 of 150 ms, and posted events on the same machines held 102. So a ledger without `[kafka]` serves its own topics.
[The protocol](kafka-server.md), [the producers' table](producer-sequences.md) and [the store of records](topic-segments.md) came first, with a plan for the rest that was written from reading the engine.
That plan is the entry `native-topics-plan.md` at f29426cf. This entry says what was built, and where the plan was wrong. Options were weighed by reasoning unless a number is given.

## What held

- **Batches are judged as the log is read,** by every replica. Numbering them at the cut would need a table ahead of the log, and a way back whenever a sibling's batch wins.
- **A producer's batch stays as it was sent,** in the mesh, the log and the segments. The declare job reads its records in place. For that, Kafka's batch format became the crate `record-batch`.
- **Logged is not final.** A verdict and the source's records wait for the plans of all earlier epochs, and not for their own epoch to run.

## What changed

| | the plan | what was built, and why |
| --- | --- | --- |
| finality | lane 0's holder need not wait for plans | Everybody waits for them. A final epoch is then one whose predecessor every lane has logged, so any later read is ordered at or after it. |
| producer ids | a new kind of request in lane 0 | The epoch and position of a read of no rows, which are unique already. |
| a partition's end | a read that its own lane orders | Any read of no rows, and then this node's own end once it has done that epoch. It needs the rule above. |
| results as Kafka batches | made when they are released | Made when they are fetched. The log shares the bytes that the next checkpoint holds anyway, and a replica that nobody reads does no work. Each further consumer pays again. |
| saving | from the node's logs, with a backlog signal | From the part alone. A checkpoint stays a function of the one before, and the engine's bound on unsaved bytes covers the records. |
| retention's cut | proposed through lane 0 | Each uploader trims to the cut that it knows, and its part says so. Segments go once the oldest kept checkpoint has passed them. Ages go by the ledger's calendar, as one wrong wall clock would delete a week. |
| where a history ended | recorded in the first checkpoint after a loss | Found by bisecting the records, each of which carries its history. It is right before that checkpoint too. |
| whether a ledger has topics | always, without `[kafka]` | From the first batch that says so. Otherwise every ledger of posted events would start to keep a week of them. Nodes' files may differ, so the log decides. |
| a batch that cannot be read | stops the node | Its records are rejected as malformed. The gateway checks them all, but a stop would recur in every replay. |
| a full queue | tells the gateway that the lane is busy | It drops the copy. Each gateway has a window for each lane, and inquires every 80 ms. |

## Retries filled a slow lane for good

The first version logged every retry, and judged it a repeat. The simulation stalled in 6 of its first 400 seeds. Once a lane's queue was longer than its clients' timeout, each answer came after its client
had gone, and the retry joined the end of the queue. No new event ever got through. Real clients with the short timeouts that make failover quick would do the same.

A replica now answers a copy of a taken batch from its table, without the log: when it arrives, when it reaches the front of its queue, or at the cut. The answer waits until all that the table reflects is final.

Two seeds of the next 1,200 still stalled. Their producers backed off for up to 7 s, and kept choosing nodes that were cut off. That back-off had been put into the simulated clients to spare the ledger, so it was removed.
They now try any node again every 350 ms.

Under backpressure a lane gets one batch for each checkpoint, and one seed filled those with retries of batches that were not taken yet. So a cut takes only one copy of each.

## Gaps that the mesh makes

If the mesh loses a batch, the later ones of its producer are judged as gaps. Resending only those would never catch up, as each batch under way meets the gap that its predecessor left. So the gateway sends all of that producer's
pending batches again, under a higher attempt number. A client hears of a gap only from a copy that was sent as its oldest, so a real one takes two rounds.

## An idle ledger that could not rest

With one replica of each shard left, the simulation of real nodes failed 11 of 16 seeds because epochs never stopped. A node that hears no more than half of its peers orders reads, to learn whether it is cut off.
It now begins that only while it has clients. So a node that is cut off with none keeps its port open, and closes it within two seconds of the first one's coming.

## What remains

- The engine's thread copies every partition's producers at a checkpoint. It has not been timed with thousands of them.
- Retention runs after checkpoints, so an idle ledger deletes nothing.
