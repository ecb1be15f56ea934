# `verify` passed a ledger that had lost everything, given an old snapshot

**How it showed.** With `--config` and a `--snapshot` from before the load, `verify` passed a ledger that held only its starting tables.

**The cause.** [It streamed a final snapshot](verify-passes-wrong-ledgers.md) only if none was named. One that is older than some results says nothing of what became of those.

**The fix.** It streams a final snapshot unless a named one includes the last result. Without `--config` it cannot, and the verdict says that the final tables were not checked.

**What it costs.** Such a check needs a running node.

**The test.** `verify_fails_if_there_is_nothing_to_check_or_the_ledger_has_lost_what_it_answered`.

**The attack.** By reading only. A snapshot of the last result's own epoch counts as final, so a check beside stopped nodes still passes with one.
