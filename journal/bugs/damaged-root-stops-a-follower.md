# A damaged `backup.json` stopped followers and restores

**Who found it.** An independent test of backups, by a model. It has no script of its own.

**How it showed.** After one bit of that file had flipped, `backup follow` exited. So did a restore, unless the backup was fenced.

**The cause.** Only `Backup::open` and the nodes fell back on the file's copy. A follower's start, and the look for a fence, did not.

**The fix.** One function reads the root for all of them. A restore also does without a root that is missing. A follower does not, and says which file to copy. It may have written the copy into an empty mount point itself, and must not renew a lease from there.

**Its cost.** None while the file is whole.

**The test.** `a_follower_goes_on_with_a_damaged_root_and_says_how_to_put_a_lost_one_back` and `a_backup_without_a_fence_is_restored_though_its_root_is_damaged_or_lost`. Both were seen to fail.
