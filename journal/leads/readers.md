# Leads about readers of outputs and topics

| lead | outcome |
| --- | --- |
| The sink commits nothing of a backlog on a slow link. | [Fixed](../bugs/slow-link-freezes-the-sink.md). |
| An HTTP reader skips records once Kafka has lost another writer's records. | [Fixed](../bugs/http-reader-skips-moved-records.md). |
| Another writer's records give an empty page. | [Fixed in part](../bugs/foreign-records-give-an-empty-page.md). A run of over 64 MiB still does, and is an expected failure. |
| A consumer is cut off when a response takes 30 s. | [Fixed](../bugs/slow-consumer-is-cut-off.md). |
| librdkafka groups with a rack rebalance when a node fails. | Real, and an expected failure. The fix is not begun. A stand-in as for Java shares a live node's address, and librdkafka before 2.10 takes two ids at one address for one broker. |
| A delayed commit of offsets undoes a newer one. | Real. [Fixed](../bugs/delayed-commit-undoes-a-newer-one.md), but for two narrow cases. One is an expected failure. |
| Groups stalled for 84 and 94 s under faults. | A [dead member's session begins again](../bugs/dead-members-get-new-sessions.md) at each coordinator, which would fit. An expected failure. Those runs were not repeated. |
| A consumer read nothing of a restored ledger's source topic in 15 s. | Reproduced, for a group that had a member in the backup: [it waits for that member's session](../bugs/dead-members-get-new-sessions.md). Other groups read at once. |
| A librdkafka group skips new results after an accepted loss. | Real. [Fixed in part](../bugs/stale-commit-skips-new-results.md). A coordinator in another shard is an expected failure. |
