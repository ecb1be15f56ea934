# A split store stalls an order log that has resumed

**Found by** an independent test under faults, by a model. `split_store_stalls_a_resumed_log` shows it, as an expected failure. 0.2.0 has it too.

**How it showed.** The nodes were killed for a move of the store, and one restarted with the old file. Events ran until all log servers lost power, and then none did until the file was mended. `status` advised starting or giving up nodes that were running.

**The cause.** A lane that has resumed waits until each node has said in the store that it has checked the lane. Nodes on the other copy say so there, and are never heard.

**The fix.** Only the advice is mended. A node that knows of a split names that, and not `--without`. A first attempt did so only for the nodes that were noted under `elsewhere/`. But the node on the old copy had noted one of three, and still advised giving up the other two. The wait stays, since that node's disk may hold the only evidence that batches are lost.

**What it costs.** Nothing, and no event's path changes.

**What is left.** The stall. Also, a node that stopped cleanly before the move counts as idle in the other copy, so it is not waited for there, though it has read on. That was not tried.

**Test.** `nobody_is_advised_to_give_up_a_node_while_the_store_is_split`.
