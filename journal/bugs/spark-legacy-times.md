# Early times in Spark's legacy calendar loaded as other days

**Found by** an independent test of the connectors, by a model, with a file that imitates Spark's.

**How it showed.** 1000-01-01 loaded as 1000-01-06.

**The cause.** The footer, which names the calendar, was ignored.

**The fix.** A time before 1900 in such a file is refused, with the settings that cure it. Rebasing would need the writer's time zone and
its old offsets.

**The cost.** None for other files.

**Tests.** `a_time_is_refused_only_if_its_files_calendar_would_shift_it`.
