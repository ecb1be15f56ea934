# A proxy that moves connections

## The problem

A client with default settings waited 21 s (franz-go), 61 s (Java) and 62 s (librdkafka) for a node that had fallen silent. What frees a client is an address that goes on serving.

| option | the longest wait in ms, for franz-go, Java and librdkafka | verdict |
| --- | --- | --- |
| haproxy, which ends the connection | 471, 285, 868; up to 1,614 on a busier host | It needs a list of nodes, and clients back off after an error. It is documented. |
| A sibling takes the address over | 373, 387, 334 | It needs raw sockets and a subnet across zones. |
| One broker id for the whole ledger | not built | Fetches would have to be split and joined, and librdkafka has only five requests in flight for each broker. |
| Several ids at one address | not built | librdkafka before 2.10 takes them for one, and never consumes. |
| **A port for each node, whose connections move unseen** | **204, 295, 477** | Chosen. |

The first two rows are from earlier trials at b4edeaf4, on a busier machine, so the comparison is rough.

The last is one run of 3 shards × 2 in network namespaces, at a load average of 65 on 32 cores. Each client sent 500 events/s and read in groups, with default settings but for librdkafka's idempotence.
Each zone was cut off in turn, for 6 s. The figures are from the first cut, and the other two cost at most 165. Seconds without a fault had up to 201. `verify` passed.

## What may move

A move repeats the unanswered requests, as the client would after its timeout. That is safe only for some:

- **Batches without idempotence** would run twice. Even closing their connection makes the client repeat them, so a pause of 100 ms would cause doubles that a direct client never has. They wait for 5 s, after which the node drops them itself.
- **A commit** on a newer connection overrides one on an older. So a group's connection is closed. It is closed again when its node returns, or its client would be told "not coordinator" there for ever.
- **A batch that is over 2 s old** is not repeated, since its client may have sent its events again under a new epoch.
- **The proxy can be paused too,** so it has the nodes' rule for that.

It learns the nodes from metadata and not from the checkpoint store, so a client's machine needs no credentials for that.

## Not measured

Its cost in CPU and latency at high rates, and more than one proxy for a ledger.
