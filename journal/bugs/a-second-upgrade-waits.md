# A second try at the upgrade waited beside running nodes

**Who found it.** An independent test of the fixes, by a model. No release had this bug.

**How it showed.** One node of a ledger of 0.3.0 was upgraded and rolled back. Upgraded again a minute later, it said that
no node had run for a minute, while its sibling answered. Only the follower could read the backup.

**The cause.** The first try left the note that nodes run, and nodes of 0.3.0 do not renew it.

**The fix.** The note counts only from format 9 on.

**Its cost.** Until `upgrade finish`, a cold start does not wait for the backup, as in 0.3.0.

**The test.** `an_old_note_shows_no_outage_while_the_previous_release_may_run`.
