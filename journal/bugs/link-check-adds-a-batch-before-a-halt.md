# A node's check of its links could make the ledger halt twice

**Who found it.** A model, while it built [the failover of native topics](../native-failover.md). No script showed it.

**How it showed.** One lane had come back on old disks. A node of another shard missed its peers, and sent a read to see
whether it was cut off. That added a batch to its own lanes, which the newer disks lacked, so putting those back halted
the ledger again.

**The cause.** The node looked only for a halt that was already written, and gave the store 120 ms for that.

**The fix.** It also asks the lanes' leaders. While any lane has resumed and has had no record since, it sends no read,
and takes their answers as proof of its links. That state begins before any such halt, and needs no store.

**What it costs.** One request to each lane beside each such read. A node that is cut off only from other nodes keeps
its idle clients until the first epoch after a resumption.

**The test.** `a_node_with_idle_clients_begins_no_epoch_before_a_lane_that_resumed_is_checked`.

**What is left.** A client's own request can still put such a batch there, and the second halt is then right, as [the
limits of the order log](../limits-of-the-order-log.md) explains.
