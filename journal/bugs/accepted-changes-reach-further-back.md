# `results accept-changes` let results change under their old history

**Who found it.** An independent test of the operator's tools, by a model, with the scripts
`accept_changes_rewrites_disputed_epochs_unmarked` and `accept_changes_leaves_the_halt`.

**How it showed.** A replica lagged over a checkpoint, disagreed, and halted the ledger. After the command, a result
from before that checkpoint changed at the same offset and leader epoch, and consumers noticed nothing. The command also
left the halt in place, though the guide says to start the nodes next.

**The cause.** The new history began after the newest checkpoint. But the next start discards the checkpoints that are
in doubt, and runs their epochs again.

**The fix.** It begins after the oldest checkpoint that a node has vouched for, and the command prints that epoch. It
then lifts a halt over a disagreement, but none over the order log.

**What it costs.** Nothing.

**The test.** `accepting_changed_results_covers_the_checkpoints_in_doubt_and_ends_only_their_halt`.
