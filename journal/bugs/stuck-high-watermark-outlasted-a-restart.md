# A results partition behind a stuck high watermark waited for ever once its node had restarted

**How it showed.** A follower caught up for a moment and stopped fetching, and the node was restarted. With two healthy brokers in sync, 4 of 6 events had a result after 70 s, and there was no alert.

**The cause.** Such a leader looks at its high watermark again only when it is sent a batch, so the publisher repeats the stuck one. That is safe only while the broker remembers it, and the publisher
knew its age only if it had seen the partition's end in the last 50 s. It also needed all of the batch's results in memory.
And a node that starts writes nothing until it has checked the partition's last result against the order log, which itself waits for the high watermark.

**The fix.** The broker says whether it remembers the batch, and when it appended it. The batch is repeated if it is remembered and less than half of the broker's `producer.id.expiration.ms` old. Its results are
recalled from the checkpoints if need be. A repeat appends nothing, so it does not wait for that check. A high watermark that stands below the log's end for a minute all the same raises `results_refused`, which names the way out.

**What it costs.** That age goes by the node's clock. By reasoning, a result is doubled only if that clock is behind by over half the expiry, which is 12 hours by default, and the broker also forgets the producer between its answer and the repeat.

**The test.** `a_replica_that_starts_behind_a_stuck_batch_sends_it_again_if_the_broker_is_far_from_forgetting`. The way past the check was seen only on real brokers by hand.

**The attack.** With the log server restarted too, the whole ledger stalled for good. A lane that has resumed waited for the partition as a witness, the witness for the high watermark, and the repeat for results that the lane held back.
Now the witness waits for a second, and then reads up to the end of the leader's log. Kafka serves that, with a consumer's rights, to the replica id -3, which it uses for copies between a broker's own disks. That was seen on 3.9 and 4.2 without ACLs; from a broker
that does not, the witness waits as before. The ledger was back in 4 s, and `a_result_above_a_stuck_high_watermark_is_a_witness_but_does_not_count_as_published` failed before. The alert's minute also began again with each
new connection. It no longer does, and `only_a_high_watermark_that_stands_below_the_end_for_a_minute_raises_an_alert` tests its rule.
