# A planned move, and a start-over without the order log, published records twice

**Found by** an independent test of the operator's tools.

**How it showed.** On an outside Kafka, consumers had read 200 results. After a planned move the new topic began with all 200. After a start-over without the order log, 200 payouts from five checkpoints earlier came again.

**The cause.** Each kind of predecessor had its own rule. Only a store that had ended skipped results, a backup skipped only outputs, and all else began at the oldest record that was kept.

**The fix.** [One function](../where-a-successor-begins.md) decides, from what a command has seen in Kafka. `init` names what it repeats. A fence refuses while the backup lacks that note, as when the follower died just after the end.

**What it costs.** An export with `--accept-missing-events` asks the brokers, and waits 10 s if they are gone.

**Test.** `a_successor_skips_the_results_that_kafka_was_seen_to_hold_and_names_any_that_it_repeats` and `a_planned_move_waits_until_the_backup_knows_what_was_published_and_repeats_no_result`.
