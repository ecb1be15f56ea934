# Old folders passed for whole on the machines that a move had left

**How it showed.** It was found by reading, and then staged. Three log servers were stopped and moved, and the ledger answered twenty more events. Their old folders were then started on the old machines,
whose tmpfs still held [the notes](../order-log-proofs.md). A node with an empty disk answered at once, though its sibling, the only witness, was down.

**The cause.** A note is true of its Raft id for ever, and Raft is safe against an id that returns. Servers that move one at a time are swapped by Raft, and their old ids can never make a majority.
Only a founding replaces ids without their consent. It assumes that they are gone, and a note on another machine breaks that. So the bug is exactly this: **a timeline that had ended could come back.**

| cure | verdict |
| --- | --- |
| A note expires. | A move takes seconds, and so does a restart. |
| Each server registers its notes in the checkpoint store, and checks that at each start. | While the store is down, no server could use its proof, and none without one could join. |
| A salt in each leader's first entry, or a timeline that waits for no witness | A witness sees the fork when it returns, but clients have seen two histories by then. |
| **The nodes list each ended timeline in the store, before the next takes a record.** | Those nodes wait for the store anyway, and so does one that starts. A node that finds a lane in a listed timeline retires its ids, which deletes the notes. The founding that follows waits for every witness. |

It costs one listing at each check, and one small object for each lane and founding. A running node also overlooked a return to an *earlier* timeline, as it watched only for unknown ones.

**The salt was built too,** for notes that are restored with their disks, where no founding ever happened. It is on every record, at 9 or 10 bytes, because a first entry would have to be ordered before
every append of its term, and remembered across a snapshot. A leader draws it again for each new connection that appends, which should also cover a snapshot of its memory. That was not staged.
A running reader now names its last record by that origin too. A timeline kept only its last 8 leaders, so eight restarts would have hidden the fork again. It keeps 256.

**What is left.** If the store is rolled back too, or the notes are copied back by hand, no dead witness is waited for. Each still halts the ledger when it returns.
A node that was given up, and kept running through the whole later timeline, would go on with the old servers until another node saw them.

**The tests** are `folders_that_a_move_left_behind_with_their_notes_wait_for_their_only_witness` and `a_disk_that_is_restored_together_with_its_note_does_not_pass_for_what_it_lost`. Both failed before the fix.
