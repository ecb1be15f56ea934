# The export of a halted ledger ran an event that had been rejected as poison

**How it showed.** By reading, and then on real processes. An event hung while it was declared, and was rejected. Its epoch was the last that the order log held whole.
The [export's replay](halted-log-is-not-replayed.md) hung in it again, and gave only the last checkpoint, with a warning.

**The cause.** The replay made a checkpoint by rewriting lane 0's last batch, which changed its digest. A verdict on declaring an event names the batch by that digest.

**The fix.** The batches stay as they are. The replica is told where the log ends, takes a checkpoint there, and counts no later batch of any lane. (`Input::LogEndsAt`)

**What it costs.** Nothing.

**The test.** `a_verdict_on_the_last_batch_holds_in_the_export_of_a_halted_ledger` in the suite `poison`, which failed before.

**The attack.** Reading found nothing. Every start of a replica is told before its first record, a shard without lanes learns of the checkpoint from the plan, and the end of a configuration still outranks it.
