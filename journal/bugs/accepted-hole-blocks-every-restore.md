# No ledger could take over from the backup of one with a hole in its topics

**Found by** an independent test of the operator's tools.

**How it showed.** A ledger started over without one lost segment, as the manual allows. Its new backup listed as whole and was fenced, but every restore failed on that segment, also with `--accept-missing-results`. A damaged segment kept a backup from its first moment.

**The cause.** A store and a backup were copied by different code, and only the first honoured the flag, for missing files only. Nothing remembered that a hole was accepted.

**The fix.** One function copies both. It passes over a missing or damaged segment if the flag is given and no replay can make it again. The new ledger records its holes among the documents that backups copy, so nobody is asked twice. A follower leaves a damaged segment out, as it does a missing one. Cutting the catalogs at the hole was rejected, since that drops the intact records before it.

**What it costs.** `backup verify` reads each point's documents once more.

**Test.** `a_hole_that_was_accepted_once_keeps_no_later_ledger_from_taking_over` and `a_backup_that_began_after_a_segment_was_damaged_restores_once_that_is_accepted`.
