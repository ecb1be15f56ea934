# kafka-python's producer failed for good after a long stall

**Who found it.** An independent test of Kafka's clients, by a model.

**How it showed.** After a stall of 160 s, a default producer of version 3.0.13 failed every later event. With shortened
timeouts it did the same here, and recovered from a paused Apache Kafka.

**The cause.** Once an event has timed out, that client asks for a producer id. The node held the request while the ledger
stalled, and the client takes its timeout, after 30 s, for fatal.

**The fix, in part.** After 20 s the node answers `COORDINATOR_LOAD_IN_PROGRESS`, and the client asks again. A producer that
started during a stall of about a minute then worked.

**What is left.** The first case still fails. There the request waits behind a batch, which the node holds for as long as the
client's own timeout. The client then closes the connection, and fails both. Answering held batches sooner was not tried.
The expected failure is `a_request_for_a_producer_id_is_put_off_in_time_behind_a_held_batch`.

**What it costs.** No producer starts while a read takes over 20 s. A `request_timeout_ms` under 20 s, or a node that falls
silent during that request, still fails this client.

**The test.** `a_request_for_a_producer_id_is_put_off_before_its_client_gives_up`, which failed without the fix.
