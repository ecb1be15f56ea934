# Logged events ran again under their producer's next epoch

**Who found it.** An independent test of an earlier fix, by a model.

**How it showed.** After a stall, an idempotent librdkafka producer's backlog went on timing out, and 32 of 691
acknowledged events ran twice. That was `idempotent_events_run_twice_after_a_stall` with events of 200 KB.

**The cause.** The client hung up between a batch's logging and its answer, began a new epoch, and numbered the same
events from 0.

**The fix.** A partition remembers a fingerprint of each remembered batch's middle and last record. It refuses a new epoch's first
batch for good if that holds such a record. [The
decision](../stalls-and-idempotent-producers.md#batches-that-were-logged) says why that is enough.

**What it costs.** Two hashes and 8 bytes in the order log for each idempotent batch. New events in a refused batch fail
with it. A producer that sends the very same record again, timestamp included, is refused too if an epoch began in
between.

**The test.** `events_that_are_logged_and_then_sent_under_a_new_epoch_do_not_run_again`.
