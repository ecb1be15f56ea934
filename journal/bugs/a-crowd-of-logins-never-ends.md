# Kafka clients that reconnected together kept each other out

**Who found it.** An independent reading of the Kafka port, by a model.

**How it showed.** 1,000 plain sockets each needed 100 ms before their first request, as a handshake over a network might,
and retried 100 ms after a failure. None got into a node with 512 MiB in 15 s.

**The cause.** That node has 64 seats for handshakes, and a newcomer takes the oldest once that is 13 ms old. Each client
that lost its seat came back and took another's.

**The fix.** At the Kafka port, the oldest quarter of the handshakes never give way. They still end after 10 s.

**What it costs.** A flood can hold those seats, so other clients share three quarters with it.

**The test.** `a_crowd_that_never_ends_leaves_some_handshakes_all_the_time_they_need`, which failed under the old rule.
