# A log server that had missed a move of the store could fork a lane

**Who found it.** A model, by reasoning about [the first fix](moved-store-forks-the-order-log.md) of
`moved_store_lets_the_order_log_fork`. No script showed it.

**How it showed.** One voter of a pair was away while the store moved, and its file kept the old address. The other went
on with the dropped server, and then lost its disk. The first returned, asked the old copy, and founded the lane again
without the answered batches.

**The cause.** Only the founder asked an arbiter, and nothing could tell it that its copy had been left behind.

**The fix.** Each server of a founding asks its own store, and all must agree. Any two foundings share a server, and so
an arbiter, unless that server changed its address in between. For that case, a node records in the new copy which label
each lane has left, and that copy allows no founding on a log which still has that label. A founding on all three
servers asks nobody else, as it sees every disk.

**What it costs.** A founding on two servers needs both to reach their store. A move leaves one more small object for
each lane.

**The test.** `a_voter_that_has_missed_a_move_of_the_arbiter_makes_no_majority_with_an_old_disk`,
`the_new_copy_allows_no_founding_on_a_log_that_has_missed_the_move`,
`a_server_with_the_old_address_still_tells_a_founder_of_the_rulings_there`, and `simulate-cluster --change-log`.

**What is left.** An operator can still give a server the new address, and later the old one again, together with an
empty disk. It and the voter that was away then see exactly what they would see if the store had never moved, and in
that case they must go on. [The founding before that is now refused](../one-home-for-a-pair.md).
