# The console and the metrics showed false figures

**Who found it.** An independent test of what operators are told, by a model.

**How it showed.** In a stall, no event waited (`console_says_that_no_event_waits`) and no timer was overdue
(`stalled_timers_are_never_overdue`). Totals dropped while a shard was down, and a group's lag left out partitions
without a commit. The console denied a row with a comma in its key (`console_denies_a_row_with_a_comma`), and never
asked again after a `metrics` token (`console_locks_out_a_metrics_token`).

**The cause.** Each figure added up what was known, and showed that as the whole. Timers were compared with the last
epoch's time. The console escaped a typed `%2C` again, and knew only the status 401.

**The fix.** A figure that is not known is a dash. The time since the last epoch counts toward a timer's lateness, and a
partition without a commit counts from its oldest record. Keys and prefixes are typed as in a URL, and hot keys are
written so. A token that lacks rights brings the form back.

**What it costs.** The owner stores one more time for each epoch. A consumer that is assigned only some partitions of a
topic shows the others as lag.

**The test.** `a_timer_becomes_overdue_though_no_epoch_runs` and
`a_groups_lag_includes_the_partitions_in_which_it_has_committed_nothing`. `checks/operations/console.py` checks the
console in Chromium.
