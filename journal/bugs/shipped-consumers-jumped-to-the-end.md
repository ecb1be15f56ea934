# The consumer settings that we ship skipped results after a power cut

**How it showed.** By reading: docs/how-to/outside-kafka.md demands an `auto.offset.reset` that neither the Java settings nor librdkafka's had.

**The cause.** Both clients jump to the end by default when an offset is out of range, as it is until the ledger has written lost results again.

**The fix.** Both files now make that an error. The two clients of `bench` that use them retry at the same offset.

**What it costs.** A consumer that copies them must handle that error, and say where to begin if its group has no offset.

**The test.** `no_shipped_consumer_jumps_to_the_end_when_its_offset_is_out_of_range` checks the files. The retries were not run through a power cut.

**The attack.** It was only read, and nothing was found.
