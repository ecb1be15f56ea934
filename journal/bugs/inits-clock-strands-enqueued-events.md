# A fast clock at `init` stranded enqueued events

**Who found it.** An independent test of clocks, by a model. Its script was `inits_clock_strands_enqueued_events`.

**How it showed.** An event was enqueued under a clock that was 30 days ahead, and loaded under that clock too. It did not run, and later ones overtook it.

**The cause.** [The first fix](starting-over-strands-enqueued-events.md) brought such events forward only to the loading machine's time.

**The fix.** A load reads no clock. It divides every enqueued event's due time by 1,000, which gives a time in 1970. One fixed time would not do: ties go by name, and names order only the events of one ledger, while an export may hold those of two.

**Its cost.** These events run before any overdue timers. At first they also [showed as decades overdue](loaded-events-are-decades-overdue.md).

**The test.** `loaded_events_that_were_enqueued_are_due_in_their_order_even_if_this_clock_is_years_ahead`, which was seen to fail.
