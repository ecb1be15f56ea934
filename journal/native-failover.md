# Which nodes Kafka clients are sent to

**The problem.** A Kafka client does not hedge. When a node that [serves topics](../docs/how-to/native-topics.md) fails, the client waits until it asks for metadata, and gets an answer that names another node.
A stale answer costs franz-go 5 s, since it asks no more often. The mesh's own heartbeats take 3 s to give a peer up.

## Decisions

| question | choice | what lost |
| --- | --- | --- |
| Who is up | Each node sends a beat to all others every 40 ms, and names no peer that has missed five. Nodes need not agree, since a leader is only advice. | A decision in the order log. It would wait for the log servers' election, which the loss of a zone also causes. |
| A killed node | Its peers drop it when its mesh connection ends, which is when its clients' connections do. | Holding each answer back until every peer has been heard again. We built that, and removed it before any run: it takes 40 to 240 ms, and we advise franz-go to wait 100. |
| A node that clients reach, and that cannot serve them | It closes its connections, after answering the batches that it has taken. It knows by its sibling's epoch, or by a read of no rows that goes unanswered. | Error codes. In an earlier trial, a false `NOT_LEADER` spread Java's stall to healthy partitions. |
| A stalled ledger | A node that hears every replica of some shard stays open, since the others cannot go on without that shard. | Our first rule, which counted nodes. With one of two shards down it closed every port, and producers without idempotence would have repeated their batches. |
| A group whose coordinator fails | The next one goes on with the same generation. A member that was waiting to join or to sync asks again, and only that begins a rebalance. | A rebalance at each takeover. With eager assignment every member then stops until the slowest has noticed, and a node that flaps would keep the group from consuming. |

Beats share the mesh's connections with payloads, so an overloaded node can seem silent. That only moves clients that ask at that moment. A node always counts itself as up while it is open, so it keeps its groups.

## How long clients wait

A local cluster of 2 shards × 2 in three zones ran on four cores of a shared machine, in a build that was barely optimized. Each client sent 50 events/s from an idempotent producer, and read the results in a group.
A zone's nodes and its log server were frozen with SIGSTOP for 7 s. A frozen process still completes TCP handshakes, which a cut network does not. The figures are the longest wait from an event to its result, in seconds.

| client | settings | machine's load | zone a: one node | zone b: two nodes |
| --- | --- | --- | --- | --- |
| Java | [as advised](../docs/how-to/native-topics.md#failover) | up to 147 on 32 cores | 0.78 | 0.78 |
| Java | and `metadata.max.age.ms=100`, `retry.backoff.ms=20` | the same | 1.13 | 0.69 |
| franz-go | as advised | the same | **1.72** | 0.63 |
| franz-go | waits of 200 ms, and an overhead of 300 | the same | 0.94 | 1.17 |
| librdkafka 2.17 | as advised | the same | **1.55** | 0.62 |
| franz-go | as advised | lower | 0.55 | |
| librdkafka 2.17 | as advised | lower | 0.43 | |
| librdkafka 2.17 | without the frequent metadata | lower | 1.30 | |

No group had a rebalance in these runs, and no result came twice.

## What the fault test found

- **The read of no rows kept a halt from being lifted.** When one shard found its lane old and stopped, the other doubted its links, and its read added a batch to a lane that was whole. The newer disks lacked that batch, so the ledger halted again.
  Reading only while clients are connected, and no whole shard is heard, took that test from 3 passes in 11 to 12 in 12. A new test with one idle client and a dead sibling still failed.
  So a node now looks for the halt before each such read: its peers write that before they stop. Asking the log servers in place of a read would begin no epoch, but would miss a node that is cut off only from other nodes.
  A read that is already under way, or a store that takes over 120 ms, can still leave such a batch, as any client's request can.
- **Java's consumer read five results again** in a run that ended with a power cut of everything. We first suspected our answer about a leader epoch's end. Logs of later runs showed two habits of the client that explain it together, though we never caught both at once.
  Having lost every broker, it forgets its metadata and joins its group anew. And its commits leave out the partitions whose positions it is still validating: one had 26 of 36. The test now allows that rewind, for that client and fault only.
- **franz-go's consumer once lacked results for four minutes** after a zone was killed, while Java's and librdkafka's had them all. It kept no log. It did not happen again to 38 such consumers in three trials, nor in later runs of the test. We do not know the cause.
  The test now prints that client's log.
- Looking for those, we found that a coordinator which had missed a generation answered its members with `ILLEGAL_GENERATION`, which rewinds them. It now loads the group again.
