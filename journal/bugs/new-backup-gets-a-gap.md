# A new backup got a gap

**Who found it.** The cluster simulator, with `44 --backup --change-lanes` at fa7081c8. Its script is `new_backup_gets_a_gap`.

**How it showed.** Seconds after a backup had begun, two nodes trimmed the order log without archiving it.

**The cause.** Our guess was that those nodes had not heard of the backup. A trace of the unchanged run showed that they had. An outage of the store had left them with the follower's first report, which was dated by the store's clock, 14 days behind. By that report the backup had lagged for longer than its archive lasts, so they did not even read it again. Three more ways to the same gap came out of reading that code: a node that no follower had reached knew nothing for five minutes, an embedded ledger with a fast clock gave the backup up, and so did any node that could not archive within 15 s.

**The fix.** A node lists and reads the reports before every trim. It gives a backup up only once the archive's time has also passed in running time. It trims without archiving only when a later checkpoint has waited five minutes, so an outage of the store does not count. A node that restarts also deletes the archive of a backup whose report is gone. (`runtime/src/backup/archiver.rs`)

**What it costs.** One more listing for each node and checkpoint, also without a backup, and three more requests while a backup lags. If archiving fails while checkpoints succeed, the order log holds five minutes more.

**The test.** `nodes_archive_for_a_new_backup_whose_follower_has_never_reached_them` and `a_ledger_whose_clock_is_ahead_goes_on_archiving`.
