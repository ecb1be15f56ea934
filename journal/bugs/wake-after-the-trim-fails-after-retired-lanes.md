# `wake-after-the-trim` always failed after `retire-lanes`

**How it showed.** The step of the independent check waited two minutes, and then said that the order log was not trimmed, on a healthy ledger.

**The cause.** The step was wrong. It waits until every lane is trimmed past the end that it had when some replicas fell asleep. A retired lane gets no more records, so no trim can pass its end.

**The fix.** It waits for the lanes in use, on every log server, with the same patience. It now also demands that each of those lanes is reported at all, where log servers that did not answer used to pass for trimmed.

**What it costs.** Nothing. The replicas fall asleep after the lanes were retired, so the fault is the same.

**The test.** `WakeAfterTheTrim` in `checks/independent/self_test.py`. `retire-lanes wake-after-the-trim` now passes on real processes (seed 12105).
