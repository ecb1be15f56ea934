# A follower deleted another backup's files in a further location

**Found by** an independent test of the operator's tools.

**How it showed.** Two backups named the same `[[checkpoints.more]]`. The second follower's first sweep deleted the first one's data files.

**The cause.** Only the first location had to be empty, and nothing tied the others to their backup.

**The fix.** A follower marks each further location with its backup's token, and refuses one that has another mark. An unmarked one must be empty, or for a backup that has begun, hold only data files.

**What it costs.** Two backups of earlier releases that share a location are told apart only when the second follower meets the first one's mark.

**Test.** `a_follower_refuses_a_further_location_that_is_not_its_backups_own`.
