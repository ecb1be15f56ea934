# kafka-python's producer failed for good after a long stall

**Who found it.** An independent test of Kafka's clients, by a model.

**How it showed.** After a stall of 160 s, a default producer of version 3.0.13 failed every later event. With shortened
timeouts it did the same here, and recovered from a paused Apache Kafka.

**The cause.** Once an event has timed out, that client asks for a producer id. The request waits behind a batch, which the
node holds for as long as the client's own timeout. The client then closes the connection, and takes that for fatal.

**What was tried.** We guessed that the request itself waited too long, and answered it after 20 s. The case still failed.
The client's log showed that a request with nothing before it is told to retry after 16 s anyway, so we removed that change.
Answering held batches sooner was not tried.

**The test.** The bug is open. Its expected failure is `a_held_batch_is_answered_before_its_client_hangs_up`.
