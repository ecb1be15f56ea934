# A planned move published outputs a second time

**Found by** an independent test of the operator's tools, by a model. Its script is `planned_move_emits_records_again`.

**How it showed.** A ledger on an outside Kafka ended with all 20 of its emitted records published. The ledger that took over from its backup published all 20 again.

**The cause.** A restore begins each new topic with the oldest record that the backup keeps, since it cannot know what was published.

**The fix.** `snapshot export --final` already waits until Kafka holds everything. It now notes that, the follower copies the note, and `backup fence` waits for it briefly. A restore of that very epoch then begins its outputs with the next record. The publisher's saved marks would not do, because Kafka may have lost what they count.

**What it costs.** The follower of such a ledger looks at its configuration once for each checkpoint. Consumers must finish the old output topics, as they must when starting over.

**What is left.** An unplanned failover still repeats the last records, where skipping them could lose some. So does a fence with `--accept-data-loss` that comes before the note.

**Test.** `a_planned_move_to_another_kafka_repeats_no_record_of_an_output`.
