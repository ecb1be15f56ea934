# A burst wedged a default producer

**Who found it.** An independent test of Kafka's clients, by a model, with the script `burst_wedges_a_default_producer`.

**How it showed.** franz-go sent one request of over 32 MiB again and again to a node with 1 GiB, and nothing was
acknowledged.

**The cause.** A node closed the connection for any request over its room for batches, a limit that no client can learn.

**The fix.** A request of up to Kafka's 100 MiB waits until that room is free, and is then taken alone.

**What it costs.** On a node with under 3.2 GiB, one such request exceeds the room for batches, by 68 MiB at most.

**The test.** `a_request_that_is_larger_than_the_room_for_batches_is_taken_alone`.
