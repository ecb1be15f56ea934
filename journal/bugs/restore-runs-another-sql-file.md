# A restore ran other SQL than the file that it named

**Found by** an independent test of SQL.

**How it showed.** After a `deploy` had raised a fee, a restore that named the first file started and charged the new fee. One that named the running file was refused as another application.

**The cause.** The named file was compiled as a version 1. Any ledger that descends from that text accepts it as a relative, and swaps in its own version.

**The fix.** The file is compared with the version of the very moment that is restored, from a backup, a store or an export. With `--tables-only`, an export still takes any file. A store takes the one that it runs, which an independent test of this fix found refused at first.

**What it costs.** The moment is looked up twice.

**Test.** `an_embedded_ledger_takes_new_versions_and_its_backup_has_them`.
