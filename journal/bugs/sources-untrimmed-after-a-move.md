# Sources were never trimmed after a move

**Who found it.** An independent test of backups, by a model. Its script is `sources_are_never_trimmed_after_a_move`.

**How it showed.** A ledger that took over the same source topics left them to grow.

**The cause.** Only starting over passed on which sources the ledger had created.

**The fix.** A restore does so too if its original is fenced or has ended, and names each source that it will not trim. (`ledgerline/src/commands/from_backup.rs`)

**What it costs.** Nothing. A ledger that was restored earlier still does not trim.

**The test.** `a_ledger_that_takes_over_its_originals_sources_trims_them`.
