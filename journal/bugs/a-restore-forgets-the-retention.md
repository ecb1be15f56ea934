# A restore forgot the retention

**Who found it.** An independent test of restores, by a model, with the script `restore_forgets_the_retention`.

**How it showed.** A ledger with a year's retention was moved into an empty folder, and deleted all records that were
over a week old. A restored moment of ten days ago lost all its records too.

**The cause.** Nothing recorded the retention, and restored segments aged from when the original had saved them.

**The fix.** A follower copies [the ledger's settings](../ledger-settings.md) into the backup, and a restore shortens
none of them. A restored ledger's [running time](../running-time.md) begins at its restore.

**Its cost.** Restored records stay for one whole retention.

**The test.** `records_outlast_an_outdated_file_and_a_restore_and_go_only_on_command`.
