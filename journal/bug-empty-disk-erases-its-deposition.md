# A node on an empty disk erased the only proof that the order log had lost answered events

**How it showed.** On real processes. The log server died, and the nodes were stopped cleanly, so they took no checkpoint and left their notes in the store. All came back, the nodes on empty disks and the log server on a backup.
The ledger went on in silence, and a balance of 11 had become 1.

**The cause.** A node's first act was to replace its deposition by what its disk remembered, which was nothing. That came before any lane had heard the old one. A twin of a stopped node did the same.

**The fix.** A node adds the records and the epoch of its last deposition to those of its disk, when it stands down and when it starts a replica. So they last until the log has been checked against them, or a loss is accepted.
As they now last, a node leaves no notes in a store that holds another ledger, or none. (`Notes::and_deposed`)

**What it costs.** A few more reads of the store at each start and stop of a replica. Emptying the folders of nodes that have stopped no longer gets past their notes; `order-log recover --accept-data-loss` does.

**The test.** `the_record_that_a_stopped_node_has_named_in_the_store_outlives_its_disk` and `the_epoch_that_a_node_has_named_in_the_store_outlives_its_disk` in the suite `witnesses`,
and `a_node_that_stops_leaves_its_notes_in_no_other_ledgers_store` in `init`. All three failed before.
