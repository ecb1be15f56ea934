# The sink called a stale copy current

**Found by** an independent test of the connectors, by a model.

**How it showed.** `current_to` was over 80 s too late while the sink caught up, and while Kafka refused the markers. A feed that was off did the
same.

**Cause.** The sink took a page of under 10,000 markers for the ledger's end. A page ends at 1 MiB, and an empty one shows only that no marker was
published.

**Fix.** The sink [asks the nodes how far the ledger is](../sink-checks-its-copy.md), and moves the time when the copy has got there. A progress row
without a time no longer gets the present one.

**Cost.** The lag of an idle copy is about 2 s. Shard 0's nodes get two requests a second, and each new configuration costs one checkpoint.

**Test.** `the_sink_falls_behind_while_the_feed_is_off`, `the_sink_falls_behind_while_kafka_refuses_markers`, and the tests of `currency.rs`.
