# Loaded events showed as decades overdue

**Found by** a model, as the cost of [an earlier fix](inits-clock-strands-enqueued-events.md). It has no script.

**How it showed.** After `init` had loaded enqueued events, `ledgerline_timers_overdue_seconds` read 1.8 billion until they had
run. That could fire `LedgerlineTimersLate`.

**Cause.** A load dates those events to 1970, so that they run first. The report took that for a real time.

**Fix.** A timer of 1970 counts as overdue only since its replica started. The earliest timer with a later date counts in full,
even behind those. Only the report has changed, and no order of firing.

**Cost.** A restart sets that figure back to 0. No event's path changes.

**Test.** `an_event_that_a_load_dated_to_1970_is_overdue_since_the_start_and_hides_no_later_timer`, which was seen to fail.
