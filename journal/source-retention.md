# Sources lost acknowledged events, to retention and to power cuts

## Old timestamps

**How it showed.** At 1909e44, 12,000 events dated eight days back were sent to a running ledger, and 10,393 got no result. `init` gave
sources a week's retention, and Kafka counts that from a record's own timestamp. It deleted the segment at its next check, 2 s later.

**How it got past the tests.** Every producer in every test stamped the current time. We had thought of timestamps for the results topics,
where we are the producer, and had reasoned about the sources' retention only as a limit on the length of an outage.

| option (reasoned, not measured) | verdict |
| --- | --- |
| `LogAppendTime` on sources | It overwrites the producers' timestamps, and a week's outage still loses events. |
| Refuse old timestamps with `message.timestamp.before.max.ms` | A backfill is legitimate, and the outage remains. |
| Unlimited retention, and the ledger deletes what it has ordered | **Chosen.** |

**Whose clock says when a record was ordered?**

| option | verdict |
| --- | --- |
| A timer in the node | A node that restarts more often than weekly would never trim. |
| The ledger's time, in checkpoints | It stands still while the ledger is down, and only three checkpoints are kept. |
| Notes in the checkpoint store, dated by the nodes | One node with a wrong clock deletes a week early. |
| The same, dated by the store | **Chosen.** A note is a checkpoint's positions, and about 170 exist at a time. |

**Whose topic is it?** `init` writes the identity last, so after an interruption the second `init` finds its own topics already there.
A claim in the store after `CreateTopics` leaves a gap, and one before it can claim a topic that somebody else then creates. So `init` first draws a
number into the store, and creates each source with that number in `delete.retention.ms`. Label and topic then appear in one step.

**Reused offsets.** An unsynced source can lose its tail, and put new records under offsets that a checkpoint covers. Trimming to the
checkpoint's offset would delete them unread. So it asks the leader where the position's leader epoch ends, and stops there if that is earlier.

**Relatives.**

- The lag in seconds trusted timestamps too. A record from the future never lagged, and an old one lagged by years. It now counts from when the node first saw the record.
- `retention.bytes` was not checked on sources at all, and no setting was checked after a node's start.
- Brokers forget an idempotent producer by its timestamps. Only the brokers' owner can change that, so it is documented.
- Results topics have `LogAppendTime`, so neither a node's clock nor an event's reaches their retention.

## Power cuts

Sources were not fsynced by default, because early trials put the cost at 100 ms of p99. That broke promise 5 for a benchmark's sake. No test
could object, because the checks had been taught to excuse such losses.

`flush.messages=1` is enough for a plain producer. A follower appends and fsyncs on its fetcher's thread, and only its next fetch tells the
leader how far it has come. We expected the same of transactions, since their markers are records of the source. But Kafka confirms a commit
before it writes the markers, on the strength of `__transaction_state`, which has the brokers' default of no fsync. Hence the alert, and
`init --fix-topics`. This is reasoned from Kafka's design; no power cut has been aimed at a commit.

## What now catches their kind

`crates/kafka-connector/tests/kafka_log/retention.rs` runs against a real broker whose retention is seen to take an equally old record from another topic.
`chaos` dates three quarters of its partitions wrongly, and excuses no loss unless it is told that sources are unsynced.
