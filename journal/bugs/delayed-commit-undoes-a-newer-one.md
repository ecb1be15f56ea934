# A commit that was delayed on an old connection undid a newer one

**Found by** a reading of the code, by a model. It has no script. The tests below showed it, and so did two plain sockets to an embedded ledger.

**How it showed.** A member gave up on a commit of offset 20, connected again, and had 30 confirmed. The first request then arrived, and the group stood at 20. The same happened when it arrived at a node that had become the coordinator again.

**The cause.** The ledger fences late writes of a coordinator, but a client's commit carries no sequence. Both requests had the same member and generation.

**The fix.** A node numbers its connections. Within a generation, a member cannot lower an offset that a newer connection has set, or change one that a newer connection has lowered. Such a commit ends its connection, so a client that is still there repeats it on a new one.

A commit from outside the group, as after `assign()`, is the same request with which an operator's tool moves a group back, and such a tool may not ask twice. So there the commit waits 1 s. A client that has given up has closed its connection, and its commit is dropped.

**Across coordinators.** The first fix left two holes, which an independent test, by a model, showed. A new coordinator did not know that a stored offset was a step back, so a delayed higher one replaced it. And it doubted every connection that was open when it loaded the group, so a member's first asynchronous step back failed. Now the group's record has the epochs of its last write and of its generation's last step back, and a connection has the epoch in which it was opened. Only a connection that is older than the write is doubted. The ledger cannot see a step back by comparing offsets, as commits of 25 and 5 can share a write that moves 3 to 5. So the coordinator says it, in a new variant of the logged request.

**What it costs.** A tool that moves a group back can wait 1 s. A coordinator keeps 48 bytes for each stored offset. The two epochs are the group's and not a partition's, so a member with an old connection can be cut off once for another's step back. No event's path changes.

**What is left.** [A commit from outside the group](../what-cannot-be-told-apart.md#a-delayed-commit-from-outside-a-group) counts if the end of its connection comes over 1 s after it.

**Tests.** `a_commit_that_is_delayed_on_an_old_connection_undoes_no_newer_one` and `a_commit_that_is_delayed_until_its_coordinator_is_back_undoes_no_newer_one`. Across coordinators, `a_commit_that_is_delayed_until_its_coordinator_is_back_undoes_no_step_back` and `a_members_first_commit_to_a_new_coordinator_can_be_a_step_back`. For a client that is no member, `a_commit_from_outside_the_group_undoes_a_newer_one_only_if_its_client_is_still_there`. `members_go_on_over_any_connection_and_go_back_in_a_later_generation` shows what stays allowed.
