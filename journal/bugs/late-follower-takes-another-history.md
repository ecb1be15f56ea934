# A late follower took another history for a gap

**Who found it.** An independent test of the fixes to backups, by a model. Its script is `late_follower_takes_another_history`.

**How it showed.** A ledger was put back from an older copy, and trimmed its log before a follower ran. The backup's latest moment then lacked events that only the backup had held.

**The cause.** A trimmed log cannot be compared with the backup, and the follower took that for an ordinary gap. It also began a new stretch without any check if a file at the backup's end was damaged.

**The fix.** The backup notes which epoch its report in the ledger's store has reached. A follower that finds that report older or missing marks the stretch as disputed, before it writes another. Only the log's next batches, the lineage of the ledger's checkpoints, or an accepted loss end the dispute. A dispute no longer outlasts its cause: a batch that names the backup's last one settles it, even if that one is trimmed. For a chunk of release 0.2.0, the count of accepted losses comes from its bundle of documents. (`backup/src/follow/resume.rs`)

**What it costs.** A backup whose report was deleted cannot be taken up again once it has a gap. It needs an empty location.

**The test.** `a_late_follower_keeps_what_only_the_backup_has_and_goes_on_once_the_newer_disk_is_back`.
