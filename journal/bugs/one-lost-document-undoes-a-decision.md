# One lost document could keep a ledger down, or undo a decision

**Who found it.** An independent test of the order log, by a model, with the script
`lost_manifest_and_part_of_a_resize`. The other cases came from going through every kind of object in the store.

**How it showed.** With the manifest of a resize and one of its parts lost, nodes repeated their state sync for ever,
with no error. With no node running, a lost identity, proposal or index of a base kept every node from starting. A lost
verdict on a poison event, count of accepted losses, ruling of a founding or deposition read as if there had never been
one.

**The cause.** Each of those was stored once, and its absence had a meaning.

**The fix.** They are [stored twice](../second-copies.md). A node that has made a deposition leaves a mark, so a lost
one makes a lane wait for that node. A node that meets a batch of a later configuration, and finds no checkpoint of it
even among the copies, stops and says what is missing.

**What it costs.** See [the decision](../second-copies.md).

**The test.** `a_lost_object_changes_nothing_unless_it_is_a_file_of_rows_and_that_is_named` loses each object of a store
in turn. Also `a_resize_outlives_the_loss_of_its_manifest_and_its_parts`,
`files_of_every_kind_can_go_missing_while_the_nodes_are_down_or_run` and
`nodes_say_so_if_nothing_is_left_of_the_checkpoint_of_a_resize`.
