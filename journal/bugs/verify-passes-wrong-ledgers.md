# `verify` passed ledgers that had lost results, or everything

**How it showed.** It passed with 20 of 100 results in `<stream>.posted`, with an empty recording, and, given no snapshot, on a ledger that had lost its tables.

**The cause.** Each time an absence was taken for an ending. It waited for the posted results that the checkpoint counts, and then went on as if they had come. No events meant no wrong event. And results say nothing of what the ledger still holds.

**The fix.** Each results and `.posted` partition must hold at least as many results as the newest checkpoint counts. A check of no events fails. With `--config` and no snapshot, it streams a final one.
With only a recording there is no ledger to ask, and the verdict says that the tables were not checked.

**What it costs.** A plain `verify --config` now needs a running node, and also reads the tables.

**The test.** `verify_fails_while_kafka_lacks_results_that_a_checkpoint_counts` and `verify_fails_if_there_is_nothing_to_check_or_the_ledger_has_lost_what_it_answered`.

**The attack.** It passed a right ledger just after an outage of Kafka, and failed once the nodes were gone. A `--snapshot` that was older than some results still [left the final tables unchecked](verify-trusts-an-old-snapshot.md).
The stricter check then failed a right ledger on a crowded machine, because it gave a broker only as long to answer as a late result gets. A broker now has at least 30 s.
