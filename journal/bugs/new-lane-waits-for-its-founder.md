# A new lane waited for its dead founder

**How it showed.** In `simulate-cluster 23 --native --change-lanes` at `9069ec09`, a new lane's founder lost power 45 ms after it began to lead. `layout apply` then waited for it.

**The cause,** from reading. Beside an absent server, the command gives the other copies new Raft ids, if the status shows them empty. But that status had waited a second for the silent founder, whose first entry had arrived meanwhile.
So the command retired the two voters that could have elected a leader. A lane without a majority then waits for all its voters. A restart without a proof leads to the same state.

**The fix.** The command asks the copies again, and leaves a group alone that can elect a leader. One that cannot is founded again without the absent server, but only if no copy has a record and some other lane's leader has not counted this lane.
Every lane logs the new number before an added one is used, so an old or empty disk cannot pass for an unused lane. All ids are new, and the absent server returns as a learner. A group of two voters also asks the arbiter.

| rejected | why |
| --- | --- |
| The command sets the copies aside, and creates the lane anew. | A command that was paused between looking and acting could set two copies of a lane in use aside. The founder's checks are on its own dormant copy. |
| The servers do it by themselves. | Two of them, each cut off from the other, could found rival groups with the third. |

The lane stays in its first timeline. A new one would make the ledger wait for its dead nodes.

**The tests.** `a_lane_is_added_without_its_dead_founder_which_catches_up_when_it_returns` builds three such states by moving folders. Its first draft failed for another reason, as its servers kept no proofs.
`a_lane_in_use_is_not_founded_again_on_an_old_disk_and_an_empty_one` passes before and after.
