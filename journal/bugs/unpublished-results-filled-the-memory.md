# Results that Kafka had yet to take filled the memory

**Found by** an independent test of an outside Kafka's faults, by a model. The scripts are
`slow_kafka_fills_the_nodes_memory`, `slow_output_holds_back_no_other_shard`, `restart_without_kafka_fills_the_memory`
and `replica_without_kafka_fills_its_memory`.

**How it showed.** While Kafka was slow, or had not been reached since a node's start, a node with `memory_mib = 512`
grew without bound, to 1,763 MiB within 35 s.

**Cause.** The only bound was backpressure, and that stops only the sources and timers of the lanes that this replica
leads. Results also come from posted events, from other shards' events and from a leading sibling's.

Reading the publisher for the same mistake found one more. After an outage, every partition recalled 4 MiB or more from
the checkpoints at once, however many partitions there were.

**Fix.** Backpressure stays, and no longer has to suffice.

- The publisher drops the unpublished results that checkpoints hold, once they take twice the backlog's bound. It recalls
  them when Kafka is ready for them. Later results cause backpressure again, so sources still wait for a slow Kafka, and
  get a turn at each such drop.
- The queue of a replica that has not reached Kafka drops results of every kind in the same way, and tells the publisher
  how many it has skipped.
- Recalled results have a bound, and partitions take turns. One whose broker has stalled gives its room up after 5 s.

With that alone, the first script passed, but its node still grew by 3 MiB a second, to 823 MiB after 150 s. We first
suspected buffers that small pieces kept alive. The cause was threads: recalls from a store in a folder started 189, each
of which held about 2 MiB in the allocator. They took turns at later work, so none ever idled for the 10 s after which it
would have ended. They now end after 20 ms, and the same run peaks at 321 MiB.

| other option | why not |
| --- | --- |
| Hold posted events back too | An outage of Kafka is promised to delay no HTTP request. |
| Tell peers of the backlog | One replica that is cut off from Kafka would hold back the whole ledger. |

**Cost.** Results that were dropped need the checkpoint store or
[a local copy](results-waited-though-kafka-ran.md) in order to be published. A replica that has not reached
Kafka no longer holds timers back, as one that has lost Kafka never did.

**Tests.** `crates/publisher/tests/publisher/memory.rs`, and the tests in `crates/runtime/src/log/early.rs` and
`crates/checkpoints/src/objects.rs`.
