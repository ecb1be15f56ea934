# One denied topic stopped all sources

**Who found it.** An independent test of an outside Kafka, by a model, with the script
`one_denied_topic_stops_all_sources`.

**How it showed.** After Kafka had denied the ledger one topic, a restarted node read no source at all.

**The cause.** A node's first look at its topics failed as a whole, and was repeated for ever.

**The fix.** A denied topic counts as one whose settings are hidden. It gets an alert and no results, and the others go
on.

**What it costs.** Nothing.

**The test.** `a_node_that_starts_reads_its_other_sources_though_kafka_denies_it_some_topics`.
