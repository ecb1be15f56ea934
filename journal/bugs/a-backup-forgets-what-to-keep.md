# A backup forgot what its ledger keeps, and what it keeps itself

**Who found it.** An independent test of `b4edeaf4`, by a model. Its scripts are `backup_loses_the_ledgers_settings` and
`one_followers_old_flag_deletes_the_backups_moments`.

**How it showed.** With `settings.json` lost or damaged, a takeover warned, took the new file's retention, and deleted 20 of 20 results.
A follower that objected to a rolled-back ledger still copied its settings. And a standby with a shorter `--keep` deleted moments.

**The cause.** In each, one file or flag decided, and its absence counted as an answer.

**The fix.** The settings are also in each note of the backup's reach, and in the fence. A restore that finds none is refused, if the
newest point says that there were some. The follower copies them only once the ledger's log is confirmed, and never replaces them by
provisional ones. The backup records `--keep`, which a flag only lengthens.

| option | why not |
| --- | --- |
| The settings in each point, as was proposed | An idle ledger's settings change without a checkpoint. Falling back on the point would bring back a shorter retention in silence. |
| A refusal with no way out | A backup of an earlier release has one copy. `backup replace-settings` lets an operator state them. |
| A follower with a shorter `--keep` exits | A standby would then leave the ledger without a backup. |
| An earlier release's backup takes the first flag that it sees | That flag may be the outdated one. It keeps at least the span that its points show. |

**What it costs.** About 200 bytes in each note, and two reads for each checkpoint. `--accept-data-loss` in a unit file shortens the time at
every start, so the guide says to give it once.

**The tests.** `a_restore_has_the_ledgers_settings_or_is_refused`, `a_ledger_that_has_gone_back_does_not_replace_the_settings_in_its_backup` and
`a_shorter_keep_deletes_moments_only_if_their_loss_is_accepted`.
