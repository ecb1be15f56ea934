# One slow clock of two set timers too early

**Who found it.** Reasoning about the calendar, by a model. Its script is `slow_clock_of_two_fires_timers_early`.

**How it showed.** A node started with one log server down and another's clock an hour behind. A timer that was set for
half an hour fired once the third server returned.

**The cause.** Of two clocks the earlier counts, and a node that has just started has nothing else to go by.

**The fix.** In an application with timers, such a node orders no events until the clocks agree or a third decides, and
`status` says why. Its own clock cannot decide, since it may be the wrong server's.

**What it costs.** Those two faults now hold events at a start, though [not always if the wrong clock is ahead](fast-clock-of-two-holds-a-restart.md).
A node that was running goes on.

**The test.** `two_clocks_that_disagree_at_a_start_set_no_timer_until_a_third_decides`. It was not run without the fix.

**What is left.** Without timers the earlier clock still counts, so `now()` can lag.
