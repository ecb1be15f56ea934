# An embedded ledger that had lost its three folders started empty, in silence

**How it showed.** With `checkpoints/`, `order-log/` and `store/` gone and the other files still there, `serve` made a new ledger. It then rejected transfers as `unknown_account`. With `--from`, it would have gone back to the starting balances.

**The cause.** Only those folders counted as signs of an earlier ledger, so their absence was taken for a first start.

**The fix.** `order-log.end` counts too. It is first written when a ledger that exists opens its log, so an interrupted first start can still be repeated.

**What it costs.** To start afresh in the same folder, delete all of it.

**The test.** `a_ledger_that_lost_its_log_or_checkpoints_is_not_started_afresh`.

**The attack.** By reading only. The file is looked for only where the ledger has no identity, and is written only after it has one, so no healthy start is refused.
