# Aborted events ran, and committed ones vanished, on brokers that users bring

**How it showed.** On Kafka 4.4, three producers each ended a transaction while their source partition had no leader. All 10 aborted events ran, none of 10 committed ones did,
and no alert said so. The runbook's advice for the third partition, which hung, would have aborted a committed transaction.

**The cause.** From 4.3.0 on, a coordinator takes a partition without a leader for a deleted one, and skips its marker. The producer's next marker then decides for both transactions.
The nodes believed every marker, also while `__transaction_state` was not fsynced. The log cannot reveal the loss in general: librdkafka keeps one producer epoch across transactions.

**The fix.** A partition is held at the first record of a transaction, aborted or not, unless every possible coordinator is known to be older than 4.3 and that topic is fsynced.

- A broker's `ApiVersions` describes its own code, needs no right, and does not depend on the cluster's `metadata.version`. The jars of 3.9.1, 4.1.1 and 4.2.2 support `DescribeLogDirs` up to
  version 4 and wait for a leader. Those of 4.3.0 and 4.4.0 support version 5 and skip. Anything newer counts as suspect.
- One suspect broker is enough, as any may coordinate. One that is down counts as it was last seen, which the checkpoint store remembers. One that was never seen is suspect.
- A downgrade does not bring a marker back. So it frees only the records that are written after it.
- `allow_event_loss_by_skipped_markers` accepts the risk. The runbook now saves a hanging transaction's records, and finds its outcome, before it aborts.

A broker that is upgraded, skips a marker, and goes down or is downgraded, all while no node runs, passes unseen. Nothing that Kafka tells a client would show it.

**What it costs.** Transactional producers are held on Kafka 4.3 and newer, and on any Kafka until `init --fix-topics` has run. Their nodes need `Describe` and `DescribeConfigs` on `__transaction_state`.
Their partitions wait for a live broker that a node has not reached since it joined. Each node asks each broker every 5 s, and twice a second once it has met a transaction.
The checkpoint store has a new folder, `coordinators/`, which older builds ignore.

**The test.** `an_aborted_transaction_whose_marker_kafka_4_4_skipped_never_runs_unless_that_is_accepted` stages the loss on real 4.4 brokers. The others in `kafka_log/transactions.rs` cover
a coordinator that is down, the fsync, and a downgrade, for which the test writes the note of the newer broker itself.

**The attack.** Transactions ran through elections, pauses and restarts on mended 4.2.2 brokers, also with one down for good: none was held, no committed event was missing, and no aborted one ran. The tests pass on 3.9.
The deployment files and the advice to use transactions lacked `--fix-topics`, and now have it. The unseen upgrade is real, and is the expected failure `marker_skipped_while_no_node_runs`. Its log is byte for byte that of one committed transaction, so no reader can tell.

**The marker in the log.** That is true only of a producer that keeps its epoch. With transactions v2, or after a restart, the next transaction has a later one, and a coordinator writes a marker before it hands that out.
So a reader now looks ahead from each transaction's record to its producer's next marker, and holds the partition at that record if a later epoch comes first. This needs no version. A marker's own epoch proves nothing,
as fencing raises it once or twice. A gap or a damaged batch in between may have been the marker, and so holds nothing by itself.
If a transaction's marker is not in the same fetch, its partition waits for another round trip, and the records up to the marker are fetched twice. That was not timed.
The test is `a_transaction_is_held_if_its_producer_goes_on_under_a_later_epoch_with_no_marker`, which also reads a fenced producer's log unharmed.

**What is still open.** One epoch, and no node running meanwhile. The source then holds the same bytes as after one healthy transaction. `__transaction_state` has the abort only until it is compacted, names no offsets,
and cannot tell a skipped marker from a transaction that added the partition and wrote nothing there. So reading it would miss some cases and hold healthy producers.
The only other sign is that a broker has restarted while no node ran. Holding on that would stop every transactional producer after each power cut or planned stop. Neither was built.

**The attack on that look ahead.** Six Java producers with transactions v2 committed, aborted and crashed for three minutes, while brokers were killed, stopped and paused, and nodes were killed.
Nothing was held in 11,000 transactions, each of 54,724 committed events had one result, and no aborted one ran.
