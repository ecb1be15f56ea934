# A log server that the nodes could not reach stalled the ledger

**How it showed.** The nodes were cut off from one log server of three, which its peers still reached. It went on leading its lanes, and no event had a result until it was killed.

**The cause.** Only the leader took appends, and it had no reason to step down.

**The fix.** Followers tell the nodes whom they follow. A node that gets no answer from that leader sends its appends, trims and requests for the lane's history to a follower, which
passes them on. Handing the lead over would not do, as different nodes may miss different servers.

**What it costs.** A node takes up to 3 s to give up on a silent leader, and each of its batches then makes one more hop. The commands that change the log's servers or lanes still need the leader itself.

**The test.** `clients_that_cannot_reach_the_leader_append_and_trim_through_a_follower`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
