# Starting over after a wrong clock stranded enqueued events

**Who found it.** An independent test of the core, by a model, with the script `starting_over_strands_enqueued_events`.

**How it showed.** A ledger had run with its clock 30 days ahead, and was started over. Its pending payouts did not run,
and new ones under the same key overtook them.

**The cause.** An enqueued event is a timer that is due at the `now()` of its transaction. The new ledger's calendar was
30 days before that.

**The fix.** Loading an export or copying a checkpoint makes such events due at the time of the load. Their names keep
them in order.

**Its cost.** None.

**The test.** `events_that_were_enqueued_under_a_fast_clock_run_at_once_after_starting_over`.
