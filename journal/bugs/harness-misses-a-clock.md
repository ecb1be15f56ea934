# `Harness` passed a handler that read the clock

**Who found it.** A model that [followed the documents](../following-the-docs.md). It left no script.

**How it showed.** A handler that used the machine's time in milliseconds passed its tests, though replicas would
disagree on it.

**The cause.** An event's 16 runs were microseconds apart.

**The fix.** The harness sleeps for a millisecond after an event's first run, for each thread's first 200 events.

**What it costs.** About 0.2 s for a test with that many events. Catching a clock that is read in seconds would cost a
second for each event, so that is still missed.

**The test.** `the_harness_fails_an_event_that_reads_the_clock_in_milliseconds`, which failed without the fix.
