# Losing the newest settings brought back a shorter retention

**Who found it.** An independent test of the fixes, by a model, with the script
`lost_settings_revision_deletes_records`.

**How it showed.** The retention had been raised from 5 s to a year, and the store lost that revision. All 20 results
were deleted. No release had this bug.

**The cause.** Readers took the newest revision that was listed.

**The fix.** A writer empties the revision that it supersedes. After a loss there is then no record, and the nodes make
it again from their files.

**Its cost.** One more write for each change.

**The test.** `a_store_that_loses_the_newest_settings_does_not_go_back_to_shorter_ones`.

**What is left.** `lost_settings_revision_deletes_records` still shows its bug if the revision is lost before any node has read it. The nodes then make the record again from their own files.
