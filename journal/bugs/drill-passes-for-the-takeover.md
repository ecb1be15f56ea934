# A drill's ledger passed for the takeover while the backup was unreadable

**Found by** an independent test of backups, by a model. Its script is `drill_passes_for_the_takeover_without_the_backup`.

**How it showed.** In a failover, `serve --from-backup` could not read the backup, and got ready on the tables that a drill had left. Money was spent twice.

**Cause.** At a restart, `check_restored` let any error of the backup pass.

**Fix.** A ledger that is recorded as a copy is refused if the command asks for the latest moment and the backup cannot be read. A takeover restarts as before, and so does a copy whose command names a moment.

**What it costs.** While its backup is unreadable, such a copy starts only without `--from-backup`.

**What is left.** A ledger that was restored before format 7 does not record whether it is a copy, and is let through.

**Test.** `without_the_backup_a_takeover_restarts_but_a_drill_does_not_pass_for_one`.
