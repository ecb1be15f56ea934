# A second process under a node's name stopped all trimming

**How it showed.** The independent check ran a twin of a live node for a second. The next restart of any other node raised a false `split_store`, and the order log was not trimmed until the twinned node restarted too.

**The cause.** A node wrote its token once, and the twin's replaced it. Two more records are kept under a node's name. A twin that stops cleanly leaves a deposition that says that the node reads nothing, so a lane that resumed
would not have waited for that witness. A twin or a replay with another executable replaces the node's build, which decides whose placements are checked. Those two effects were found by reading.

**The fix.** Every five seconds a running node reads all three, and writes again what is missing, with a warning. The token is a new one, so that peers look again. It writes nothing into a store that no longer holds its ledger.
It deposes again only if it has spoken on every lane's current timeline, so it never undoes an operator's `order-log recover --without`. (`runtime/src/log/order/twins.rs`)

**What it costs.** Four small requests to the store, by each node, every five seconds. For that long after a twin has gone, the false alert can still show, and the node does not count as a witness.
A node that is paused or dead mends nothing, as a twin cannot be told from its successor on an empty folder.

**The test.** `a_node_writes_again_what_a_twin_has_replaced_in_the_store` in the suite `init`. It failed before.
