# librdkafka's default producer repeated events when a node was stopped

**Who found it.** An independent test of Kafka's clients, by a model.

**How it showed.** Six restarts by SIGTERM repeated 3 of 23,786 events, and 16 of 23,312 if the client refreshed its
metadata every 100 ms.

**The cause.** A stopping node leaves the metadata before it has answered all that it has taken. librdkafka hangs up on
a broker that is no longer listed, and sends the unanswered batches again.

**The fix.** For librdkafka, a node stays listed as a broker for as long as it is heard. It leads nothing.

**What it costs.** Nothing. A producer without idempotence can still repeat a batch when a node dies, as nothing marks
the copy.

**The test.** `librdkafka_keeps_its_connections_to_a_node_that_is_stopping`.

**The attack.** A node that ran on with its port closed stayed listed, so librdkafka could not list the groups
(`lingering_node_breaks_listing_groups`). Its peers now list it for only 2 s after it was last up. The test is
`a_peer_that_sheds_its_clients_lingers_only_until_it_has_answered_them`.
