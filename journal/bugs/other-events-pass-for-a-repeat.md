# Other events passed for a repeat

**Found by** a model that ran public bug reports of Kafka's clients against native topics.

**How it showed.** KafkaJS 2.2.4 had eight sends under way while the node was killed. Payments were acknowledged and never ran,
and others ran twice. @platformatic/kafka 1.35 lost seven of its first eight with no fault.

**The cause.** After a failed request KafkaJS takes its sequence number back, and the next caller gets it. The table of producers
knew a repeat by its sequence and count, as Kafka does. Any other batch within the taken range got `DUPLICATE_SEQUENCE_NUMBER`,
which librdkafka, franz-go and Sarama take for success.

## How to know a repeat

The options were reasoned, and only the last was built.

| option | verdict |
| --- | --- |
| Compare the sample that the table has | It covers two records, and their timestamps. KafkaJS gives each attempt new ones, so its honest retry would be refused. |
| Keep a hash of each batch's records | It hashes every event, and proves nothing of a batch that is split, older than the last five, or from before the upgrade. |
| Always compare the stored records | It needs no new format. But every retry after a failover would need a replica of its partition, and often the checkpoint store. |
| **Keep each batch's CRC, and compare the stored records if that differs** | The CRC is in the header, and is checked already. It settles the retries of clients that send the same bytes, at any node. |

The gateway does the comparison, from the offset that the verdict names backwards (`kafka-server/src/produce/overlap.rs`). It
changes no state, so replicas need not agree on it. A stamp without a CRC is judged by its numbers, so older batches replay as
they were judged, and the tables that they leave have the same bytes.

We first let such batches go through the order log, to keep their producer from counting as idle. In the engine's seeds 61 and 133,
stale copies from a long stall then kept the log growing with no traffic. They are now answered from the table, as repeats are.

## What to answer

Running other events under a taken number looks kinder. But the first sender's retry then comes under the next number, and runs
twice. And Platformatic would count on from a number that the table has not reached. A refusal that clients retry keeps both counts
equal: the first sender comes back and is acknowledged, and the others then get new numbers.

The error is `REQUEST_TIMED_OUT`, which leaves the outcome open. It becomes final only for a batch that is known to differ, after
30 s. Where the ledger cannot know, it never does: the records are deleted or unreadable, or the batch joins a repeat to new
events. The client's own timeout then reports an unknown outcome, which is the truth.

**What it costs.** 4 bytes in the order log for each idempotent batch, and 20 for each producer and partition. If a KafkaJS send
fails after its batch was taken, that producer can no longer write to the partition. Before, its next event was lost.
Other bytes with the same CRC pass for a repeat once in 2^32 reuses.

**What is left.** [An equal event under a reused number](../what-cannot-be-told-apart.md#an-equal-event-under-a-reused-sequence-number).

**Tests.** `kafka-server/tests/requests/repeats.rs`. The producers of both simulators use sequence numbers again, and the planted
bug `a-repeat-is-known-by-its-sequence` brings this back.

**Trials.** KafkaJS 2.2.4 sent with eight calls under way, through eight kills in each run. What it had acknowledged was compared
with the topic.

| ledger | runs | acknowledged | lost | stored twice | the producer was stuck at the end |
| --- | --- | --- | --- | --- | --- |
| embedded, before | 1 | 9,618 | 1 | 1 | no |
| embedded, default retries | 3 | 23,590 | 0 | 0 | in one run |
| embedded, 1,000 retries | 3 | 30,464 | 0 | 0 | no |
| 2 shards × 2, one run of each kind | 2 | 9,244 | 0 | 0 | no |

Platformatic's eight concurrent first sends all ran. In half of the embedded runs some sends failed with `Broker not connected`,
in one of them despite its 1,000 retries. So retries make a stuck producer rarer, and do not rule it out. To free it, the table would have
to run the other events, keep the displaced ones' hash, and look for that under every later number. We did not build that.
