# A node on an empty disk erased the only proof that the order log had lost answered events

**How it showed.** On real processes. The log server died, and the nodes were stopped cleanly, so they took no checkpoint and left their notes in the store. All came back, the nodes on empty disks and the log server on a backup.
The ledger went on in silence, and a balance of 11 had become 1.

**The cause.** A node's first act was to replace its deposition by what its disk remembered, which was nothing. That came before any lane had heard the old one. A twin of a stopped node did the same.

**The fix.** A node adds the records and the epoch of its last deposition to those of its disk, when it stands down and when it starts a replica. So they last until the log has been checked against them, or a loss is accepted.
As they now last, a node leaves no notes in a store that holds another ledger, or none. (`Notes::and_deposed`)

**What it costs.** A few more reads of the store at each start and stop of a replica. Emptying the folders of nodes that have stopped no longer gets past their notes; `order-log recover --accept-data-loss` does.

**The test.** `the_record_that_a_stopped_node_has_named_in_the_store_outlives_its_disk` and `the_epoch_that_a_node_has_named_in_the_store_outlives_its_disk` in the suite `witnesses`,
and `a_node_that_stops_leaves_its_notes_in_no_other_ledgers_store` in `init`. All three failed before.

**The attack.** It held. A deposition says no more than the node's disk would, had that survived. On real processes, a ledger was restarted with its log server and on emptied nodes after each of these: an accepted loss, `--without`, a resize, a reused name,
fewer lanes and more lanes. It never halted, nor in an export. Going back from disputed checkpoints stays within one configuration, and an embedded ledger makes no deposition.
A running node does not check whose store it deposes in. We could not make one do so in a store that had been made anew: it deposes when its log resumes, and its old log server refuses to start beside the new store.
