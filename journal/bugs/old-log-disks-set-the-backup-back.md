# Old log disks set the backup back

**Who found it.** An independent test of backups, by a model. The script is `old_log_disks_set_the_backup_back.py`.

**How it showed.** The log servers came back on older disks while a follower ran, or an embedded ledger's folder was put back from a snapshot. A failover then lacked 50 of 70 answered events, all of which the backup had held.

**The cause.** The follower began a new stretch on the shorter log, and a later stretch outranks an earlier one. It could also copy a checkpoint of the other history before it had compared the log.

**The fix.** The backup is a witness. Its cursor records how many losses operators had accepted, and the follower leaves a stretch for a log that has gone back only if that count has risen. Otherwise it waits, and says why in its log and its report. It copies no checkpoint until every lane was seen to go on from the backup's end. (`backup/src/follow`)

**What it costs.** A ledger that is put back on purpose, without `order-log recover --accept-data-loss`, needs a new backup location.

**The test.** `a_backup_keeps_its_epochs_when_the_ledger_is_put_back_from_an_older_copy_of_its_folder`. It replaces a test that demanded the faulty behaviour.
