# `snapshot export --final` ended the ledger, and then refused its folder

**The cause.** Only the export itself looked at `--out`, after the end, which cannot be undone.

**The fix.** The command first locks the folder and checks its files as the export will. A disk that fills up later still fails the export, and repeating the command cures that.

**Test.** `a_final_export_that_is_refused_its_folder_leaves_the_ledger_running`.
