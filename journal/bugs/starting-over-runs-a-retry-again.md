# A keyed retry ran again on a ledger that had started over

**How it showed.** A transfer was answered `applied`. Its retry, with the same `Idempotency-Key` and `Idempotency-Time`, ran again on the new ledger.

**The cause.** The new ledger began with no memory of requests. The runbook left it to the operator to wait for the window.

**The fix.** An export lists the spans of all `Idempotency-Time`s that its ledger has run. The new ledger's lanes begin with those as forgotten times, so such a
retry is told `expired`, however late it comes. A retry without a time is safe only within the window. So the export also says how long its last key's window
still lasts, and `init` waits that out before it makes a successor. `serve --from` does so for a final export. (`tables/src/origin.rs`)

**What it costs.** Starting over takes up to one window longer, 120 s by default, if clients posted with keys just before. A retry gets `expired` and not its
first answer. The wait compares the clocks of the machines that ran the export and `init`; it is never longer than the window, but a clock that is ahead shortens it.

**The test.** `no_retry_of_a_request_to_the_old_ledger_runs_on_the_new_one`.

**The attack.** The fix was read beside the seals of expired requests, and no way past it was found other than the clock named above.
