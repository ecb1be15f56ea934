# An embedded ledger that started over ran a retry again

**Who found it.** An independent test of backups, by a model, with the script `embedded_start_over_runs_a_retry_again`.

**How it showed.** The order log was lost, and the ledger started over from an export with `--accept-missing-events`. A
keyed retry of a transfer that the export held paid again.

**The cause.** `serve --from` waited out the idempotency window only for a final export. It took any other for a mere
copy, as `init` did with an embedded ledger's.

**The fix.** An export with that flag says that its ledger is given up. A new ledger then waits, and inherits the
settings.

**Its cost.** Such a start takes up to one window longer. To `serve`, an export with neither flag, or from an earlier
release, is still a copy.

**The test.** `an_embedded_ledger_that_replaces_a_lost_one_waits_out_its_retries`.
