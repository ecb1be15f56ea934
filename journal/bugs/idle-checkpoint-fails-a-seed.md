# The simulation took an idle checkpoint for a log that keeps growing

**How it showed.** In a sweep of 5,000 new seeds, seed 303955 with `--expiry` broke `Conduct`: "the order log keeps growing with no traffic".

**The cause.** The check was wrong. An idle ledger with a table that expires takes a checkpoint every 30 s, as docs/concepts/applications.md says, and the next check demands that. This one watches for up to 25 s,
and here it began 7 s after the last checkpoint. The log's only new epoch came at 39.07 s, and the one before it at 9.03 s.

**The fix.** If tables expire, and the newest epoch came at least 30 s of ledger time after the one before, the check watches once more for as long. The log must then stand still, as before.

**What it costs.** Nothing. The engine is unchanged.

**The test.** That seed failed before the change, and passes now.
