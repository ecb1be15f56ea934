# A log server that was given up got new lanes

**How it showed.** After `order-log recover --without log2`, that server came back. `layout apply` added lanes, and it voted in
them.

**The cause.** A server that is given up leaves its groups, but stays in the record until `order-log apply`. New lanes were placed
by the record.

**The fix.** No lane is added while a lane in use is assigned to fewer servers than the replication. The refusal says to run
`order-log apply`.

**What it costs.** After giving a server up, an operator must settle the list of servers before adding lanes.

**The test.** `no_lane_is_added_until_a_server_that_was_given_up_has_a_successor`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
