# The load goes to Kafka every 10 ms, compressed

**The problem.** On one machine Kafka, the nodes and the load share the cores, and a run writes every event to three
replicas on one disk. The load has 64 partitions, so each tick makes 64 batches, and a broker pays by the batch.

Measured at ccba755 on a 32-core Xeon (Emerald Rapids) VM shared with builds (load average 57 to 76): three brokers,
250,000 events/s for 5 s after 1 s, answered by a throwaway program that echoed a result for each event every 15 ms.
Broker CPU includes those results. Every run is listed, in order.

| interval | compression | brokers, µs an event | `bench`, µs an event | input bytes an event, 3 replicas | p50 / p99 ms |
| --- | --- | --- | --- | --- | --- |
| 5 ms | LZ4 | 24.6 | 2.3 | 309 | 31 / 91 |
| 5 ms | none | 22.9 | 1.9 | 496 | 23 / 38 |
| 10 ms | LZ4 | 14.5 | 2.0 | 300 | 25 / 39 |
| 10 ms | none | 15.1 | 1.7 | 491 | 26 / 45 |
| 2 ms | LZ4 | 17.7 | 2.4 | 316 | 35 / 92 |
| 20 ms | LZ4 | 9.9 | 2.1 | 289 | 42 / 95 |
| 5 ms | LZ4 | 11.4 | 2.0 | 297 | 47 / 101 |
| 10 ms | LZ4 | 13.0 | 2.1 | 299 | 30 / 64 |

The machine was too busy for the latencies to say much. In the runs with a p99 over 90 ms the brokers answered slowly,
so batches grew on their own, as each broker has one request in flight. The second 5 ms run shows that, and the
brokers were also still warming up in the first. Only the three runs with a p99 under 50 ms compare cleanly.

**The choice.** 10 ms with LZ4. Against 5 ms it saved about two cores at this rate for about 3 ms of median latency.
LZ4 saves 40% of the inputs' disk and cost the brokers nothing that could be seen. The first guess, 5 ms, took the
brokers' cost to be mostly per byte. Both remain options of `bench`.

**Several machines** (reasoned, not measured). If every generator wrote to every partition, each would have to read
all results, or latency would span two clocks. Instead each draws the whole load from one seed and keeps its own
partitions. Drawing takes 0.18 µs an event on one thread, which caps the total near 5M events/s on such cores.
