# Accepted changes dropped the records of later transactions

**Found by** an independent test of the connectors, by a model. Its script is `accepted_changes_drop_later_outputs`.

**How it showed.** After `results accept-changes`, a replay emitted five records fewer than the first run. The next five acknowledged transactions then got no record in the outside Kafka, and no alert fired.

**The cause.** The publisher compares its count of records with Kafka's. Kafka's count was of the first run, and the ledger's of the replay.

**The fix.** The command notes where each output's partition ends in Kafka: the count, the epoch, and a digest of the last record. A holder numbers the replay's records so that they reach that count exactly there. It drops any surplus, and skips numbers after a shortfall. Markers count the same way, and their `interruptions` rises. (`protocol/src/published_ends.rs`, and [the options](../naming-histories.md).)

**What it costs.** The command needs Kafka if the ledger has outputs there. Skipped numbers have no records in the checkpoint store. A topic that is replaced therefore begins after them, and a partition whose tail Kafka loses there is held. Each epoch looks through the noted ends, of which there are none until the command has been used.

**Tests.** `kafka_readers_outlast_changes_of_history` and `a_changed_replay_adds_only_the_records_that_follow_those_in_kafka`.
