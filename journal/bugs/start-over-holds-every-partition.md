# After a start-over, every results partition was held

**Found by** an independent test of the operator's tools.

**How it showed.** A ledger on an outside Kafka had run for 24 minutes, and started over with `--accept-missing-events`. New events ran, but no result was published, as the next one was too old to be kept.

**The cause.** The new topics began at the oldest result in the old store, which counts its tails. Those are not copied.

**The fix.** The oldest result is taken from the very contents that are copied. Tails hold only results that Kafka has had for minutes.

**What it costs.** Nothing.

**Test.** `a_copy_of_a_checkpoint_claims_only_the_results_that_it_takes_along`.
