# Moving the lease to another backup stalled the ledger

**Found by** an independent test of the operator's tools.

**How it showed.** After `backup end-lease`, a second backup got a lease at once. The nodes answered nothing for as long as the first follower ran.

**The cause.** That follower looked for the end of its lease only when a renewal failed, and went on overwriting the one file of renewals.

**The fix.** Each renewal first checks that the ledger's terms are still the follower's.

**What it costs.** One more small read a second.

**Test.** `a_follower_stops_renewing_once_the_lease_has_moved_to_another_backup`.
