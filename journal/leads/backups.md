# Leads on backups, restores, settings and clocks

"Fixed earlier" means that the code was read and has the fix. It was not tested again.

| lead | what came of it |
| --- | --- |
| A lost `fence-begun.json` hides the fence. | [Fixed](../bugs/a-lost-file-hides-the-fence.md). |
| Without a lease, a region that cannot read the backup answers on. | [Impossible](../bugs/returning-region-answers.md): it cannot tell an outage from a takeover. |
| A fast clock at `init` strands enqueued events. | [Fixed](../bugs/inits-clock-strands-enqueued-events.md). |
| A damaged `backup.json` stops a follower and a restore. | [Fixed](../bugs/damaged-root-stops-a-follower.md). |
| A restore without a replay does not check the stored forms. | [Fixed](../bugs/restore-skips-the-stored-forms.md). |
| Starting over overlooks a group on a source. | [Fixed](../bugs/group-on-a-source-is-overlooked.md). |
| A rehearsal's copy passes for that of the ledger's end. | [Fixed](../bugs/rehearsed-copy-passes-for-the-end.md). |
| A partition without a commit counts as read, and groups are checked only before the end. | [Fixed earlier](../bugs/moves-leave-records-behind.md). |
| Readers that commit no offsets lose unread records at a start-over. | Not fixed; it has an expected failure. The ledger does not know their places, and refusing would strike every ledger that has a record. |
| `serve --from` and `local up --from` take the export of a ledger that has not ended. | [Impossible](../what-cannot-be-told-apart.md#a-copy-or-a-replacement) to tell from making a copy; it has an expected failure. [`init` now refuses an embedded ledger's](../bugs/init-takes-a-running-embedded-ledger.md). |
| Starting over in an empty folder forgets streams and feeds. | [Fixed](../bugs/starting-over-forgets-the-streams.md). |
| An old file shortens the wait for retries. | [Fixed](../bugs/new-file-shortens-the-wait-for-retries.md). |
| An export joins tables in other formats. | [Fixed](../bugs/export-joins-other-tables.md). |
| A repeated `init --from` takes unreadable tables for the same ones. | [Fixed](../bugs/repeated-init-passes-unreadable-tables.md). |
| `snapshot export` sends `wait_ms`, which nodes of 0.2.0 refuse. | Left as it is. Minor releases do not work together, the refusal harms nothing, and a fallback would serve only old nodes. The upgrade steps say to export with the old binary. |
| The fixes of starting over cut the wait, override the file, or refuse too much. | [Fixed](../bugs/faults-in-the-fixes-of-starting-over.md), but for what that entry lists. |
| Two backups of one ledger can each appoint an heir. | [Fixed](../bugs/two-backups-two-heirs.md) if the second backup knows of the first, and that can be read. [Impossible](../what-cannot-be-told-apart.md#a-takeover-from-another-backup) if it cannot, which has an expected failure. |
| A failed `local up --from-backup` deletes the heir's token. | [Fixed](../bugs/failed-local-up-removes-the-heir.md). |
| The archive stays if a node restarts after the report is removed. | Fixed earlier: every archiver begins by looking for pieces. |
| `status` shows `WAITING` events after a restore onto Kafka. | Reading showed no cause. It did not show after a takeover onto new topics, or onto the same sources with `--start export`, tried once each. |
| One node's `retention_mib` or `allow_event_loss_*` acts on the whole ledger. | [Fixed earlier](../ledger-settings.md). |
| A stale `--balance` turns the registry off. | [Fixed earlier](../bugs/a-balance-undoes-changes.md), by its entry. |
| A restore into an empty folder gets the default idempotency window. | [Fixed earlier](../bugs/a-restore-forgets-the-retention.md). |
| `zones replace` probes stale addresses. | Not begun. |
| A restart resets the count for `posted_backlog_events`. | Not begun. |
| One slow listing pauses the retention for up to an hour. | [Fixed](../bugs/one-slow-listing-pauses-the-retention.md) for a retention of under an hour. A longer one is hardly affected. |
| A lost index segment stops the retention. | Not begun. By the code it warns, and keeps the records. |
| An idle ledger deletes no records past their retention. | Not begun. It now takes a turn every ten minutes, but only a checkpoint moves the cut, so the records stay. It has an expected failure. |
| Two copies that are restored in the same second share a leader epoch. | [Impossible](../bugs/small-holes-in-failing-over.md) while a restore only reads the backup. It has no expected failure, since one would depend on timing. |
| A copy of a backup's last state renews the lease. | Impossible by its files, which are the original's. It has an expected failure. |
| An older copy that is mounted under a running follower renews the lease. | Not begun. It needs more requests for each renewal. |
| A paused follower stores one file after a fence. | Impossible: a store cannot make one write depend on another file. Readers ignore it. |
| Over 16,384 future times get right ones refused. | [Impossible](../bugs/wrong-clock-refuses-right-times.md) in bounded memory. It has an expected failure. |
| One wrong clock of two refuses right times. | [Fixed earlier](../bugs/wrong-clock-refuses-right-times.md), by its entry: the node answers 503, and clients go elsewhere. |
| Requests end as unknown when epochs first become very slow. | Not begun. [A retry with the same key gets the answer](../bugs/slow-epochs-make-every-post-stale.md). It has an expected failure. |
| A backup gets a gap if archiving takes over 15 s. | Fixed earlier: the log waits 300 s beyond the next checkpoint. The archive's 12 hours are a documented limit. |
| Two moments around accepted changes and an index's switch cannot be restored. | Not begun. |
| `backup lost-events` gives no native offsets, and may list a refused batch. | [Fixed](../bugs/lost-events-lists-refused-batches.md). |
