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

**The second fix.** The script still lost the results if no node had read the revision, as the nodes' own files were the
shorter ones. The superseded revision now becomes a copy of the new one, and a node's start mends a lost copy. That
costs one more write for each change, and three more requests at each start. The test now loses the newest file three
times under a short file, and failed before.
