# A partition's table of producers

**The problem.** With native topics the ledger must do what a broker does for an idempotent producer, on every replica alike, and through checkpoints and resizes. Kafka's own rules let librdkafka
[lose its first batch](bugs/librdkafka-loses-its-first-batch.md) and [write events twice](bugs/librdkafka-repeats-events.md). In a throwaway trial, it lost its first events in 15 of 40 runs under Kafka's rule,
and in none if a new producer had to begin at sequence 0. It doubled 202 of 43,218 events when a gap got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and none with `NOT_ENOUGH_REPLICAS`.

The table is `protocol/src/topics/sequences.rs`, and the connection's half is `kafka-server/src/produce/flows.rs`. The options below were weighed by reasoning, and not measured.

**Who must begin at 0.** A forgotten producer looks like a new one. So an id holds its birth epoch, and the table keeps the latest birth that it has forgotten. Anybody younger is new.

| for an unknown producer that is older | |
| --- | --- |
| take any sequence, as Kafka does | The lost first batch comes back for every producer that is older than a day. |
| answer `UNKNOWN_PRODUCER_ID` | Clients begin a new epoch, which is what doubles records. |
| **refuse it once, and take it when it comes back as the lowest refused batch** | A client retries from its oldest batch. It costs one retry after a day's silence. |

Our first version of that was wrong. After batch 2 was refused, a client could resend 1 and 2 together, and 2 still counted as the lowest, since 1 had no answer yet. It was found by reading, and then shown by a test. A batch now resumes only while its connection has no other in flight for the partition.

**When a gap is final.** After an accepted loss the missing batch never comes, and franz-go retries for ever. Keeping that in the table would make refusals change it. The connection keeps it: the same batch, five times and for 30 s. Time alone would end healthy producers after a stall.

**Ids.** Kafka's 63 bits leave 25 beside an epoch. Random ones would collide, and a collision loses records silently, so the ledger orders each id. A connection that is not idempotent needs no round trip: its id has 63 bits from the node's random seed, and no client can name it.

**Five batches are too few for a connection.** Without idempotence librdkafka has no limit in flight, and the node's own resend must still learn each offset. So a stamp says how many earlier batches are unanswered, up to 63, and the table keeps that many.

**The bound.** 16,384 producers for each partition. One is forgotten after a day, or after 15 minutes if its room is needed, by the lane's time, which stops when the ledger does. Beyond that a new producer is refused, with an error that it retries.
So a partition takes 18 new producers a second in the long run. Scripts that start `kcat` for each event would meet that first.

**Checkpoints.** A lane reads ahead of the plans that say where a checkpoint falls. A copy of the table for each batch costs its whole size, so it keeps what each change replaced, and can go back.

**The tests.** `protocol/tests/sequences.rs` plays 200 seeded histories of lost, doubled and reordered batches against a model that forgets nothing, with restores from past epochs.
