# A short pause made librdkafka resend batches, and both copies ran

**Who found it.** An independent test of clients, by a model.

**How it showed.** Four librdkafka producers with default settings sent transfers, while the nodes were paused in turn for 0.3 s. About 1% of the
events ran twice. A flood with no fault did the same.

**The cause.** A node left the metadata after 0.1 s of silence, or 2 s after it began to lag. librdkafka hangs up on a broker that is not listed,
and sends its unanswered batches elsewhere. The node then woke, and ran them too. A node that was being stopped also hung up after 1 s,
though it went on running what it had taken.

**The fix.** The node stays listed, and leads nothing, until it has been silent for so long that it would drop what waits in its sockets. One that
is heard stays for 60 s. A node that stops answers such producers for as long as its shutdown lasts.

Listing a silent node to every client would slow the failover of those that can resend safely. Nodes could tell each other who has
producers without idempotence, but that needs a new message, and misses a producer's first batch. So each connection decides for itself:
the node is listed until the connection asks something that only a consumer or an idempotent producer asks.

**Its cost.** Such a producer's unanswered batches wait up to 6 s for a silent node. A node's death can still repeat a batch, and so can franz-go
with idempotence turned off, which asks for metadata on a connection of its own.

**The test.** `librdkafka_keeps_a_silent_node_unless_it_has_shown_that_a_resend_is_safe` and
`a_peer_that_pauses_or_lags_is_unsettled_for_as_long_as_it_may_run_what_it_has`.
