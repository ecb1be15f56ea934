# Leads about readers of outputs and topics

| lead | outcome |
| --- | --- |
| The sink commits nothing of a backlog on a slow link. | [Fixed](../bugs/slow-link-freezes-the-sink.md). |
| An HTTP reader skips records once Kafka has lost another writer's records. | Real, and an expected failure. The fix is not begun. `history` could carry the next record's number, but the sink stores it and compares it whole. |
| Another writer's records give an empty page. | Real, and an expected failure. The fix is not begun. Reading on without a bound would turn a long run of them into a 503 that no reader gets past. |
| A consumer is cut off when a response takes 30 s. | Real, and an expected failure. The fix is not begun. Counting from the last byte alone would let a client that trickles hold shared room for hours. |
| librdkafka groups with a rack rebalance when a node fails. | Real, and an expected failure. The fix is not begun. A stand-in as for Java shares a live node's address, and librdkafka before 2.10 takes two ids at one address for one broker. |
