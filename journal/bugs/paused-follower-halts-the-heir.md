# A paused follower's halt could stop the ledger that took over

**Found by** reading, when [an earlier bug](follower-outlives-its-ledger.md) was fixed.

**How it showed.** It never showed on real processes. A follower checks whose store it is, pauses, and writes `HALTED` once the heir has that store.

**The cause.** No store can make one write depend on another object, and the file did not say whom it meant.

**The fix.** A halt for a fence ends with its ledger's id. Any other ledger ignores it, and its own halt replaces it. The previous release reads the id as part of the reason.

**What it costs.** Nothing.

**Test.** `a_halt_that_is_meant_for_another_ledger_stops_nothing_and_hides_no_other`.
