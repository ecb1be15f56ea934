# A lane of five copies committed on two disks

**How it showed.** A lane was added while two log servers of five were down. Two disks were then lost, which five are promised to
bear, and that lane waited for `--accept-data-loss`.

**The cause.** Only the servers that answer get a vote in a new group. Three voters have a majority of two.

**The fix.** A lane is added only while at most one server is down. Four voters commit on three disks, as five do.

**What it costs.** With two of five servers down, `layout apply` waits 30 s and then refuses to add lanes. The ledger runs on.

**The test.** `a_lane_of_five_copies_is_added_only_if_it_will_commit_on_three_disks`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
