# One slow listing paused a short retention for minutes

**Who found it.** Reading the code, by a model. Later one run of `the_sink_outlasts_the_retention_in_a_load` showed it.

**How it showed.** With a retention of 5 s, nothing was deleted for 69 s. A slower turn would have failed that test.

**The cause.** The retention rests for 200 times as long as its turn took, up to an hour, however short it is itself.

**The fix.** The rest is no longer than the retention.

**What it costs.** A ledger with a retention of under an hour may list its segments once in each.

**The test.** `a_slow_turn_pauses_the_retention_for_no_longer_than_that_is`. It was not run without the fix.
