# A node that was given up could go on with old log servers

**Who found it.** A model, by reasoning about [an earlier fix](moved-log-servers-leave-their-proofs.md). No script
showed it.

**How it showed.** A node kept running while its lanes resumed on servers that it could not reach. When the old servers
returned with their proofs, it appended to the timeline that had ended, and answered clients from a second history.

**The cause.** A node read the list of ended timelines only when it started, or saw a lane resume.

**The fix.** It also reads the list every 2 s while one of its lanes has no leader, which is so for as long as the old
servers are away. If its timeline is there, it takes no more records from it, and makes the old servers resume. That
waits for every witness.

**What it costs.** Two listings every 2 s from a node that reaches no leader.

**The test.** `a_node_that_ran_through_a_later_timeline_does_not_go_on_with_the_old_servers`.

**What is left.** See [the limits of the order log](../limits-of-the-order-log.md).
