# A resize parted two replicas that could not reach each other

**Who found it.** A model, with the script `split_of_unlinked_siblings_stalls`, after
[an earlier fix](wrong-mesh-address-stalls-a-resize.md).

**How it showed.** A node's file had a mistyped `mesh` address for its sibling, and the ledger ran all the same. A
resize that gave each its own shard was approved, and no event got a result.

**The cause.** Nodes probed only the links of newcomers, and took all others to work. Removing a shard's other replica
could likewise leave only a broken link.

**The fix.** Whenever the nodes, their shards or their zones change, each node also probes every node of the other
shards. A new version, or another change that keeps the nodes as they are, needs no other link and probes none.

**What it costs.** Two connections for each pair of nodes in different shards, before the approval. A resize waits
while any such link is cut, and can be cancelled meanwhile.

**The test.** `no_resize_parts_two_replicas_while_one_would_dial_a_wrong_address_for_the_other`, which failed without
the fix.
