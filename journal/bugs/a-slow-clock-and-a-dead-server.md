# With a log server down, one slow clock stopped the time

**Who found it.** It was a documented limit, which a model found when it compared the documents with the promises. It
has no script.

**How it showed.** `now()` lagged, timers fired late, and those set meanwhile fell due early.

**The cause.** Of two clocks the earlier counted, though the node had just seen it outvoted.

**The fix.** If the later of two clocks agrees with the time that the node has counted on, and the earlier is over 5 s
behind, the earlier is outvoted.

**Its cost.** None. A node that starts in that state has no earlier time, and still takes the earlier clock, as nothing
tells it which is wrong.

**The test.** `a_slow_clock_stays_outvoted_when_a_third_server_goes`.
