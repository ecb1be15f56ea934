# aiokafka's producer hung after an oversized record

**Who found it.** An independent test of Kafka's clients, by a model.

**How it showed.** Its next event failed after 30 s, and the one after that got no final answer. Kafka 4.2.2 fails both
at once. kafka-python fails all later events by itself, with either server.

**The cause.** aiokafka leaves a gap in its sequence. Only the first batch behind a gap could be told that the gap was
final.

**The fix.** Once it is final, every later batch is told so.

**What it costs.** Nothing.

**The test.** `every_batch_behind_a_gap_that_will_never_close_is_told_so`.
