# A gap in a source skipped events

## How it showed

At 9f36eb2 one flipped bit in the first offset of a segment hid 16 acknowledged events, and a few seconds of compaction removed dozens. The ledger read past
both, as any consumer would. It raised an alert for an hour, and a restart forgot it. In the first case another replica may still have had the events.

**How it got past the tests.** It was a decision, and a test asserted it. We had [rejected holding at every gap](kafka-edges-review.md), because a topic
that was once compacted would need thousands of decisions. Nobody asked whether those gaps could be told from new ones.

## The choice

A gap is now an obstacle like a damaged batch. The reader stops before it, the leader is asked for its exact offsets, and `skip-input` gives them up.
The hold needs no state: the position never passes the gap, so every restart and every sibling meets it again. Markers and aborted records have batches
of their own, so they are no gaps. Once compaction has removed those batches, nothing shows what they were, and their offsets hold like any others.

| how to tell old gaps from new ones (reasoned) | verdict |
| --- | --- |
| Pass every gap below the partition's end at `init` | A backlog takes hours to run, and whatever it loses meanwhile would be skipped in silence. |
| Put the gaps into the first checkpoint as decisions | Every later manifest would carry them, and there can be millions. |
| **`init` reads the backlog once, and stores each partition's list** | Chosen. A node loads a list only when it meets a gap. |

`skip-input --and-all-before` answers the old objection for a topic that is compacted under a running ledger.

## Relatives

- A hidden batch at the very end of a partition left no gap, as nothing followed it. Fetches just came back empty. The consumer now reports a partition
  whose fetches bring nothing for two seconds though it holds more, and the leader is asked why.
- The same report names an open transaction, which had shown nowhere: lag counts only up to the last stable offset.
- A stored batch of over 256 MiB broke the connection at every fetch, without an alert. The partitions of that fetch are now tried apart, and the
  one that breaks again is held like any batch beyond the limits.
- `init --start export` would have taken a gap that held the old ledger for one from before the start. It refuses.

## What catches its kind

`crates/kafka-connector/tests/kafka_log/odd_sources.rs` makes gaps inside a batch, at a segment's start and at the end of the log, and before and after
`init`. The test that asserted the old behaviour, `offsets_that_compaction_removed_are_passed_with_an_alert`, is replaced by
`each_gap_in_a_batch_holds_its_partition_through_restarts_until_a_decision_names_it`.
