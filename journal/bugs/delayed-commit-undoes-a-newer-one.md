# A commit that was delayed on an old connection undid a newer one

**Found by** a reading of the code, by a model. It has no script. The tests below showed it, and so did two plain sockets to an embedded ledger.

**How it showed.** A member gave up on a commit of offset 20, connected again, and had 30 confirmed. The first request then arrived, and the group stood at 20. The same happened when it arrived at a node that had become the coordinator again.

**The cause.** The ledger fences late writes of a coordinator, but a client's commit carries no sequence. Both requests had the same member and generation.

**The fix.** A node numbers its connections. Within a generation, a member cannot lower an offset that a newer connection has set, or change one that a newer connection has lowered. An offset that was loaded from the ledger counts as set after every connection that was open then. Such a commit ends its connection, so a client that is still there repeats it on a new one.

A commit from outside the group, as after `assign()`, is the same request with which an operator's tool moves a group back, and such a tool may not ask twice. So there the commit waits 1 s. A client that has given up has closed its connection, and its commit is dropped.

**What it costs.** A member that moves back just after a change of coordinator connects once more. If that commit is an asynchronous one of Java or kafka-python it fails, as an independent test of the fix, by a model, showed (`a_members_first_commit_to_a_new_coordinator_can_be_a_step_back`). Letting it wait like a tool's would let more delayed commits undo confirmed ones, so the refusal stays. A tool that moves a group back can wait 1 s. A coordinator keeps 32 bytes for each stored offset, which the ledger's limit bounds at about 8 MiB. No event's path changes.

**What is left.** A new coordinator does not know that a stored offset was a step back, so a delayed higher one can replace it (`a_commit_that_is_delayed_until_its_coordinator_is_back_undoes_no_step_back`). That needs more in the stored record. And a commit from outside the group counts if the end of its connection comes over 1 s after it, as nothing then tells it from a tool's.

**Tests.** `a_commit_that_is_delayed_on_an_old_connection_undoes_no_newer_one` and `a_commit_that_is_delayed_until_its_coordinator_is_back_undoes_no_newer_one`. For a client that is no member, `a_commit_from_outside_the_group_undoes_a_newer_one_only_if_its_client_is_still_there`. `members_go_on_over_any_connection_and_go_back_in_a_later_generation` shows what stays allowed.
