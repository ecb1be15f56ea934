# Giving up two of three log servers left answers on one disk

**Who found it.** An independent test of the order log, by a model, with the script
`two_of_three_given_up_leave_one_disk`.

**How it showed.** After a voter was dropped, `recover --without A --without B` succeeded without `--accept-data-loss`.
Giving them up one after the other did the same.

**The cause.** The check counted lost disks among the voters, and one of two is no majority.

**The fix.** The command refuses to leave any lane with fewer than two servers. A founding that would have one voter
takes in all other assigned servers.

**What it costs.** With two of three servers gone for good, an operator must start an empty server under one of their
names, or accept data loss.

**The test.** `giving_servers_up_never_leaves_a_lane_on_one_disk`.
