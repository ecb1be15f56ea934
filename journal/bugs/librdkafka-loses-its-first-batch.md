# librdkafka reported events as delivered that Kafka never had

**How it showed.** In [run 53005](../runs/fault-runs.md#the-check-repeated-on-0b8b00b), on a starved machine, five of a producer's first sends were reported as delivered, with no offset. They are in no source.

**The cause.** A broker takes any sequence number from a producer that is new to a partition. We had a proxy refuse a first batch as `NOT_LEADER_OR_FOLLOWER`, while the next was in flight. Mended Kafka 4.2.2 took that one,
and librdkafka 2.16 then reported the first as delivered, with no offset. Version 2.0.2 lost it too. That the run met this very sequence is only likely.

**The fix.** None in the ledger. With `max.in.flight=1`, the same staging lost nothing. Our example had that setting, but only for latency, and the documents now require it.
The independent check's producers keep librdkafka's default, so they can meet this again.

**What is left to try.** It was found too late for more. The mended broker could refuse a new producer whose first sequence number is not 0. But that also describes a healthy producer that the broker has forgotten,
and Ledgerline's own publishers after a lost tail. A reader could only raise an alert, since the event's bytes never reached Kafka.

**The test.** The expected failure `librdkafka_loses_its_first_batch`. With the argument `one`, it uses our setting and passes.
