# An embedded ledger that started with a fast clock deleted its records

**Who found it.** An independent test of retention, by a model, with the script
`embedded_start_with_a_fast_clock_deletes_records`.

**How it showed.** After one start with a clock that was 30 days ahead, all 200 events and results were gone within
seconds.

**The cause.** Segments aged by the calendar alone. Trimming sources likewise went by the store's one clock, and a
backup's oldest moments by clocks that one machine can share.

**The fix.** All three also need [the running time](../running-time.md) to agree. While the calendar stands still after
a leap, that time alone ages the topics' records.

**Its cost.** Downtime does not age records. Each turn of the retention reads and writes one more small document.

**The test.** `a_leap_of_the_calendar_deletes_no_record_and_keeps_none_for_ever`,
`a_leap_of_the_stores_clock_makes_no_source_due_for_trimming` and `a_leap_of_the_calendar_takes_no_moment_away`.
