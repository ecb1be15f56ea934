# Results waited though Kafka and the ledger ran

**Found by** the project's own reviews, which had recorded all three as open. None has a script.

## Behind an outage of the checkpoint store

**How it showed.** Kafka failed, then the checkpoint store failed, and Kafka came back. A partition that had been held,
or was over 32 MiB behind, got no results until the store was back.

**Cause.** Its unpublished results had left memory, and only the store had them.

**Fix.** Results that leave memory unpublished are copied to unnamed files on the node's disk, with checksums, and a recall
looks there first. The copies take at most 16 GiB, and a quarter of the free space. They are only a cache: what does not
fit, or is damaged, comes from the store as before.

The node's spill was not used for this. It stalls the node when the disk is full, which an outage of Kafka must not do.

**What is left.** A node that has restarted has no copies. Neither has one whose disk was too small, and no fix can hold
more results than a node has room for.

**Cost.** One more thread, and writes to the local disk while Kafka is far behind.

**Test.** `a_partition_that_is_far_behind_goes_on_without_the_store`, on a real broker. It replaces an expected failure of
the same name among the publisher's stories, which could only have passed with the results in memory.

## Behind another writer's stuck batch

**How it showed.** A leader whose high watermark is stuck looks at it again only when it is sent a batch. If the stuck
batch was another writer's, the publisher had nothing to repeat, and wrote nothing.

**Cause.** It writes only once it has counted up to the leader's end, so that it overlooks no batch of a sibling's.

**Fix.** If the broker expects just the sequence that the count has reached, nothing above the high watermark is the
ledger's, and the next results are written. The broker's sequence check makes that as safe as any other write.

**What is left.** If the broker does not remember the ledger's producer, it would take any sequence, and a write could
double a result. Such a partition still waits, and raises `results_refused` after a minute.

**Test.** `results_are_written_behind_another_writers_stuck_batch_while_the_broker_remembers_the_ledger`.

## Partitions that were added to an output stayed empty in silence

The ledger keeps an output's number of partitions, since using more would part each key's later records from its earlier
ones. But a join then misses matches, and nothing said so. Nodes now raise `unused_partitions`, and `doctor` warns. The
test is `partitions_that_are_added_to_an_output_raise_an_alert`.
