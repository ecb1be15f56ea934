# An HTTP reader skipped records that a power cut of Kafka had moved

**Found by** an independent test of outputs, by a model. The script was `http_reader_skips_after_a_power_cut`.

**How it showed.** Kafka lost a tail that held 20 records of another writer. The ledger published its own again, 20 offsets lower. A reader went on at its old offset with status 200, and missed 20 records, though it sent `history`.

**The cause.** `history` named only the topic, and a record's offset in an outside Kafka can change.

**The fix.** A record's number, which its batch's signature gives, never changes. So on an outside Kafka `history` also holds the page's `next_offset`, and the number of the ledger's next record. A read at that offset gets 409 if it finds another number, whether higher or lower. A reader that has no number yet stays in front of other writers' records at the end of a partition.

The sink counts changes by itself. It reads only the name out of `history`, so what it stores and sends is as before.

**What it costs.** Each batch's first record is decoded twice for a page. On an outside Kafka, `history` differs from page to page. No event's path changes.

**What is left.** A `history` that is sent with another offset than its page's `next_offset` is checked only for its topic. If no record of the ledger lies at or after the reader's offset yet, the page is empty, and the 409 comes with the next record.

**A regression.** An independent test of the fix, by a model, showed that a reader which stays in front of another writer's record gets 410 when retention deletes it. A reader that sends an offset without `history` now moves on, as in 0.2.0. One that sends `history` and has no number yet still gets the 410 (`caught_up_reader_gets_410`), since moving on could make it skip records silently. By a reading of the code, the sink then reloads.

**The tests.** `a_reader_notices_that_kafka_moved_records`, and `a_reader_passes_over_foreign_records` for the regression.
