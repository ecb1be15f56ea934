# A restarted broker said that it led, and refused writes

**How it showed.** A script restarted a lone broker, waited until its metadata gave every partition a leader, and sent a batch. That was refused, and would have been taken 0.1 s later.
Nothing is lost, and stock clients retry. But `local up` and `local broker` looked ready before they were.

**The cause.** It is Kafka's own, and no part of the mend. A broker opens its port as soon as the controller has unfenced it. It then hears of its partitions, shows that to clients at once, and takes the lead of one after another, with an fsync for each.

**The fix.** A [mended](../../docs/how-to/patch-kafka.md) Kafka 4 opens its port only once it has carried out the metadata that unfenced it, or after 30 s.

**What it costs.** A broker that returns to leaderless partitions serves the first of them only when it leads the last. Later elections still show a little before they take effect, as in any Kafka.

**The test.** `a_broker_that_has_restarted_leads_its_partitions_as_soon_as_it_says_so`, in `crates/kafka/tests/brokers/slowed.rs`.

**The attack.** By reading, nothing that the wait depends on needs the broker's own port: heartbeats, metadata and reports all go to the controller. Restarts of all three brokers at once came up.
