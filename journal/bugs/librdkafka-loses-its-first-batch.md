# librdkafka reported events as delivered that Kafka never had

**How it showed.** In [run 53005](../runs/fault-runs.md#the-check-repeated-on-0b8b00b), on a starved machine, five of a producer's first sends were reported as delivered, with no offset. They are in no source.

**The cause.** A broker takes any sequence number from a producer that is new to a partition. We had a proxy refuse a first batch as `NOT_LEADER_OR_FOLLOWER`, while the next was in flight. Mended Kafka 4.2.2 took that one,
and librdkafka 2.16 then reported the first as delivered, with no offset. Version 2.0.2 lost it too. That the run met this very sequence is only likely.

**The fix.** None in the ledger. With `max.in.flight=1`, the same staging lost nothing. Our example had that setting, but only for latency, and the documents now require it.
The independent check's producers keep librdkafka's default, so they can meet this again.

**What is left to try.** It was found too late for more. The mended broker could refuse a new producer whose first sequence number is not 0. But that also describes a healthy producer that the broker has forgotten,
and Ledgerline's own publishers after a lost tail. A reader could only raise an alert, since the event's bytes never reached Kafka.

**The test.** The expected failure `librdkafka_loses_its_first_batch`. With the argument `one`, it uses our setting and passes.

**The mend.** A mended Kafka 4 now answers such a batch with `NOT_ENOUGH_REPLICAS`, and librdkafka starts again from its oldest. Only a client that introduces itself as librdkafka gets that answer, so the ledger's publishers do not.
A producer that the broker has forgotten keeps coming back with the same batch, and is let in after three refusals and 3 s. That delay is the cost. Only a client whose thread stalls for as long, in the race of
[the next bug](librdkafka-repeats-events.md), could still lose a batch. The test is `librdkafka_is_asked_for_an_early_batch_again_until_it_plainly_has_no_earlier_one`.
The unchanged script then lost nothing. It now runs an unmended broker, where the event's bytes never reach anything of ours.
