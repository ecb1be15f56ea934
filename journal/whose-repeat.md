# Telling a producer's repeat from the ledger's

The independent check's `applied_once` counted each value's runs against its sends. In seeds 104 and 109 a stock
idempotent producer wrote one send into its source twice, each copy rightly got a result, and the check blamed the ledger.

The options were reasoned, not measured.

| option | what it would let through |
| --- | --- |
| allow repeats of any value sent through Kafka | a node that writes an HTTP event twice, if a producer sent the same bytes |
| give each Kafka send a header of its own, and allow repeats that bear it | a node that copies a record with its headers |
| that, and ask the brokers for each copy's producer id | only a node that takes on the producer's id |

We chose the last. It costs one hand-written fetch request, since stock consumers hide the id. HTTP events are now
counted apart from Kafka sends, and each source offset may be named by one result only. `doctor.py` forges six kinds
of repeat, which are all caught, and a producer's own, which passes. A run at a149545 met five real ones, and passed.

A wrong guess followed in the check for power cuts: that a send acknowledged at a lost result's offset, and malformed
like it, is that result's event. Offsets are reused, so 33 results were tied to sends that began after they had been
seen. Such a send is no longer a candidate.
