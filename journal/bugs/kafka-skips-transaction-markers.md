# Aborted events ran, and committed ones vanished, on the Kafka that we install

**How it showed.** Three producers each ended a transaction while their source partition had no leader. Kafka 4.4.0 confirmed two commits and an abort. Then 10 of 10 aborted
events ran, none of 10 committed ones did, and a third partition stayed blocked. No disk was lost.

**The cause.** The transaction coordinator of Kafka 4.3 and 4.4 skips a marker if the partition has no leader at that moment. The producer's next marker then decides both transactions.

**The fix.** `local`, the tests and the Compose file run Kafka 4.2.2, which waits for the leader. The same trial then applied 10 of 10 committed events and no aborted one.
This is only half: users bring their own brokers, and the nodes must hold transactions on those.

**What it costs.** Kafka 4.2 cannot read the metadata of 4.4. So a folder of `local up` from before this change stays with 4.4, and only a new cluster gets 4.2.2.
A file beside Kafka's own now says which version formatted a folder. `LEDGERLINE_KAFKA=4.4` and `TestClusterBuilder::version` still run 4.4.

**The test.** `a_folder_from_before_the_pin_stays_with_the_kafka_that_can_read_it` in `tools/local/tests/servers.rs`. The nodes hold transactions on 4.3 and later, so every
test with a transactional producer fails if the pin is moved there.

**A side effect.** The Zstandard library of Kafka 4.2.2 lets a forged batch in a format from before 1.0 into a log, which 4.4's does not. Its partition is held, as docs/how-to/outside-kafka.md has always said, and nothing is lost.
The comparison of our batch reader with Java's found that, and still runs on 4.4. The bug is open, as the expected failure `early_zstandard_holds_a_partition`.
[Reading those frames was tried](early-zstandard-holds-a-partition.md), and is worse than the hold.

**The attack.** The first trial passes on the merged code. A folder of the earlier release starts on mended 4.4, and keeps its records through a broker's empty disk.

**The mend.** A mended 4.4 now waits for the leader of a partition that exists, as 4.2 does. The test is `mended_kafka_4_4_skips_no_marker`, and the unchanged `marker_skipped_while_no_node_runs` ran no aborted event.
That script now runs an unmended 4.4, for which [no reader can tell](aborted-events-ran-on-users-brokers.md). The nodes still hold transactions on every 4.3 and newer, since an earlier mend announces itself alike.
