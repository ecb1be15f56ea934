# HTTP readers went on at an offset of another history

**Found by** independent tests of failovers and of the connectors, by models. The scripts are `http_reader_skips_records_after_a_failover` and `sink_freezes_after_topics_replace` with `reader`.

**How it showed.** After a failover with lag, or `topics replace`, a reader got empty pages until the topic had grown to its old offset, and then went on. One missed 4,460 of 8,000 transfers.

**The cause.** An offset beyond the end got an empty page, and nothing said which topic or history an offset was of.

**The fix.** Each page has a `history`, which the reader sends back. An offset that is beyond the end, or that the ledger does not share with that history, gets 409. An outside Kafka may lack records only for the moment, as after a power cut. So the partition's publisher decides, and answers 503 if it has yet to write them.

**What it costs.** A program that waited at an offset beyond the end now gets 409.

**What is left.** A reader that sends no `history`, and returns only after the end has passed its offset, cannot be told from one that is up to date.

**Tests.** `embedded_readers_outlast_a_restore`, and the two that end in `readers_outlast_changes_of_history`.
