# A resize was approved though its nodes could not reach each other

**Who found it.** An independent test of deploys, by a model, with the script `wrong_mesh_address_passes_and_stalls`.

**How it showed.** A running node's file had a mistyped `mesh` address for a newcomer. `layout apply` was approved,
could no longer be cancelled, and no event got a result.

**The cause.** The node compared addresses, and at most tried the HTTP port. Nothing tried the newcomer's own view of
its peers, or anybody's certificate.

**The fix.** Before a node says that it is ready, it dials every peer to which it will have a new link, through the same
address and TLS as its mesh will. The hello asks for the ledger and the node by name. A node that stands by listens on
its mesh port for those probes.

**What it costs.** Two connections for each new pair of nodes, before the approval. A resize waits while any such link
is cut, and can be cancelled meanwhile.

**The test.** `no_node_joins_while_it_or_a_peer_would_dial_a_wrong_mesh_address`, and
`a_probe_succeeds_only_with_the_right_node_and_certificates_whether_it_runs_or_stands_by`.
