# A lagging node hung up on batches that it had taken

**Found by** a model that paused a node for 2 s behind the proxy, and stalled the log for 1.5 s as it woke.

**How it showed.** A producer without idempotence had events run twice, though its own timeout had not passed.

**The cause.** The node took the waiting batches, found that it lagged, and closed its port. It waited only 1 s for their verdicts, so the producer sent them to the sibling.

**The choice.** A node that lags or restores is still in reach of the ledger, so such a producer now waits for its verdicts, up to its request's timeout. Only a node that
stops, or is cut off from most nodes, still gives up after 1 s. The cost is that such a producer stays on a slow node until its batches have run.

**Test.** `a_node_that_is_behind_answers_a_producer_without_idempotence_before_it_hangs_up`, which was seen to fail. The finder's script then ran 26,651 events once each.
