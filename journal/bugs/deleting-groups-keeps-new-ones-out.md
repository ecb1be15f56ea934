# No new consumer group formed while others were deleted

**Who found it.** An independent test of clients, by a model.

**How it showed.** An operator deleted 300 groups at eight a second. A new consumer got no partition until the last was gone, and no error.

**The cause.** One entry held the epoch of the latest deletion for all absent groups, so that a late write could not bring a deleted one back.
It thus fenced every new group's first write, which comes 300 ms after its read.

**The fix.** From format 9 on, each deleted group leaves a tombstone of its own, which is folded into that entry after two minutes, or once
there are 1,024 newer ones. Reading again just before the write would have needed no format, but a tool that deletes without a pause
would still have won every time.

**Its cost.** Up to 400 KB in each manifest, until the first write of a group two minutes after the deletions.

**The test.** `a_deletion_fences_no_other_groups_first_write_once_the_upgrade_is_finished` and
`a_deleted_group_stays_deleted_however_many_follow_and_however_late_a_copy_comes`.
