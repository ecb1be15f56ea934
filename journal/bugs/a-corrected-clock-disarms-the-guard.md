# A clock that had been ahead disarmed the guard against leaps

**Who found it.** An independent test of clocks, by a model, with the script `corrected_clock_disarms_the_leap_guard`.

**How it showed.** One log server was a day ahead when a node started, and was corrected. A later leap of all clocks by
an hour was followed, and a timer fired 30 minutes early.

**The cause.** `Calendar::judge` measured leaps from the highest reading that it had ever believed of any one clock.

**The fix.** A clock is measured against its own last reading and the furthest time of a quorum. It may also step to the
time that half of the clocks show, since that is how a slow one is set right.

**Its cost.** If two of three clocks are behind when a node starts, their correction looks like a leap. The node raises
`time_held_back` until it is restarted.

**The test.** `a_clock_that_is_or_was_ahead_does_not_excuse_a_leap_of_the_others`.
