# `init --fix-topics` ended with 0 and left `__transaction_state` unsynced

**How it showed.** Once, on busy brokers. It shows every time if Kafka cannot create that topic for 10 s, as when it has too few brokers.

**The cause.** A failure to create the topic was only a warning. And the settings were then read from any broker, where a topic that it did not know yet passed for one that needs no fix.

**The fix.** The command waits up to 90 s for the topic, sets `flush.messages`, and reads it back. If it cannot, it fails and says why. A denial by ACL is still only a warning, as users of shared brokers
may need no transactions, and the nodes hold any that come.

**What it costs.** On a cluster with fewer brokers than that topic's replication factor, the command now fails after 90 s, having fixed the ledger's own topics.

**The test.** `fixing_topics_does_not_succeed_while_kafka_cannot_create_its_log_of_transactions`.

**The attack.** Creating that topic needs a right that docs/how-to/security.md did not list, and now does. Nothing else was found by reading.
