# A repeated `init` took unreadable tables for the same ones

**Who found it.** A review of starting over, by a model. It has no script.

**How it showed.** `init --from` exited with 0 on a ledger that had started from other tables, if the folder had a mistake.

**The cause.** An `init` may be repeated once its tables are gone, and every error counted as that. `--from-store` did the same.

**The fix.** Only a path that is missing, a folder without tables, or a store without a ledger counts as gone. Any other error
is reported.

**Its cost.** A deployment that repeats `init --from-store` fails while the old store does not answer, until it drops that flag.

**The test.** `a_repeated_init_passes_if_its_tables_are_gone_but_not_if_they_cannot_be_read`. It was seen to fail without the fix.
