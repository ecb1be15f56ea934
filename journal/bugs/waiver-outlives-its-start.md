# `results accept-changes` on a running ledger let a later hotfix change results

**How it showed.** The command was run while the nodes ran. They took a checkpoint, answered more events, and were killed. A build that charged a fee then replayed those events, and changed a balance in silence.

**The cause.** A replica reads the count of waivers only when it starts. So these went on writing [receipts](replay-changes-results.md) of the earlier round, which the next start ignored, however late it came.

**The fix.** The command is refused while any node listens, as `order-log recover --accept-data-loss` is. The docs already said to stop them.

**What it costs.** Nodes that a supervisor keeps restarting must be stopped first. A node that the command cannot reach is taken to be stopped.

**The test.** `an_embedded_ledger_refuses_a_replay_that_changes_a_result_or_a_row`, which fails without the fix.
