# An idempotent producer's events ran twice after a stall

**Who found it.** An independent test of Kafka's clients, by a model, with the script
`idempotent_events_run_twice_after_a_stall`.

**How it showed.** After a stall that outlasted librdkafka's `message.timeout.ms`, about half of the acknowledged events
had run twice or more.

**The cause.** When one event times out, librdkafka sends the others again under a new epoch. A node kept every batch
for 300 s, even from closed connections, and then ran them all.

**The fix.** A node withdraws such a batch when its connection closes or its request times out, and takes none during a
stall. [The decision](../stalls-and-idempotent-producers.md) has the options, and what is left.

**What it costs.** After a stall of over 2 s, an idempotent producer retries once. The mesh has one more message.

**The test.** The module `stalls` of the Kafka server's tests,
`a_batch_that_is_withdrawn_while_it_waits_for_its_epoch_is_not_logged`, and the tests in
`crates/runtime/src/topics/producers.rs`.
