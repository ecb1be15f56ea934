# A ledger that was restored onto Kafka could not be backed up

**Who found it.** An independent test of backups, by a model. Its script is `ledger_restored_onto_kafka_gets_no_backup`.

**How it showed.** The new ledger's follower failed on a missing file for about seven checkpoints.

**The cause.** The restore copied a part without the files of its forgotten keys and their results, but the part's document still named them.

**The fix.** The restore strikes those files from the document. (`checkpoints/src/contents.rs`)

**What it costs.** Nothing.

**The test.** `a_failover_from_native_topics_to_kafka_needs_the_flag_and_can_be_backed_up_at_once`.
