# A node that had missed a deploy answered 404 for a row that existed

**Who found it.** An independent test of the core, by a model.

**How it showed.** A deploy added a table and its stream. One replica was paused, and the other switched and answered an event that wrote a row. A
later read of that row at the first node got 404, as an absent row does. So did the id's outcome, and a post to the new stream.

**The cause.** Names were looked up in the version of the node's own replica, and denied with no read in the order log.

**The fix.** Before it denies a table, index, stream, output or key, a node orders an empty read and looks again. If that fails, it answers 503.

**Its cost.** A request with a wrong name takes an epoch, and waits while the ledger is stalled.

**The test.** `a_node_that_cannot_reach_the_ledger_denies_no_name`.
