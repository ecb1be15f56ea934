# A power cut erased results that were over 12 minutes old

**How it showed.** A broker was down while 1,000 results were published. It caught up 13 minutes later, all brokers lost power, and it was elected. The results topic was then empty, and the checkpoints no longer had them.

**The cause.** The nodes let go of a result once it had been in Kafka for 12 minutes, taking it to be on disk by then. But its age says nothing about a replica that has only just copied it.

**The fix.** Topics of results and of posted events get `flush.messages=100`, so no replica has 100 records that are not fsynced. The checkpoints keep each partition's last 100 results for good, beside those of the last 12 minutes.
A replica that loses power in the middle of catching up is not in sync, and cannot be elected.

**What it costs.** Brokers fsync a results partition every 100 results, which under heavy load is nearly every batch. That adds an fsync to the latency through Kafka, and was not timed. A quiet partition can keep the results files
of up to 100 old checkpoints. An existing ledger raises `unsafe_topic` until `init --fix-topics` has run, and goes on meanwhile.

**The test.** `results_are_fsynced_every_hundred_and_a_topic_from_before_that_rule_is_reported_and_fixed` and `checkpoints_keep_each_partitions_last_hundred_results_however_old_they_are`. Neither cuts real power.

**The attack.** The kept results did not get in the way of `topics replace` or of `snapshot export --final`. No power was cut.
