# `upgrade finish` and a backup's first lease could undo each other

**How it showed.** In a reading of the code, and then in a test that did both at once: the identity no longer said that there had been a lease. Had the store also lost the lease's terms, nodes would have run on beside a successor.

**The cause.** Both read the identity and wrote it back. A folder has no conditional overwrite.

**The fix.** Each leaves a mark, `leased.json` or `upgraded.json`, and after writing the identity reads both marks and writes again until it has all that they say. (`checkpoints/src/amendments.rs`)

**What it costs.** About ten more requests, once. A writer that dies between its overwrite and its repair leaves that to the next `upgrade finish`, or the follower's next start.

**The tests.** `a_first_lease_survives_a_raise_of_the_format_at_the_same_time`, which fails without the fix, and `whoever_overwrites_the_identity_from_an_old_read_puts_back_what_the_other_wrote`.
