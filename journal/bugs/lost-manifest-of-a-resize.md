# Losing the manifest of a resize ended the ledger

**Who found it.** An independent test of the checkpoint store, by a model, with the script
`lost_manifest_of_a_resize_ends_the_ledger`.

**How it showed.** Nodes and exports went round between restoring a checkpoint and beginning a state sync, for ever,
with no error.

**The cause.** A replica that read a batch of the next configuration ended itself, and expected to find that
configuration in the newest manifest. Nothing joined the parts again.

**The fix.** Before a node or an export chooses its configuration, it completes every checkpoint that has all its parts.
Letting the replica run on to the end of the old configuration would have needed the nodes that the resize had removed.

**What it costs.** One listing of the parts after the newest checkpoint, at each start, state sync and reconfiguration
of a node.

**The test.** `a_node_that_starts_finds_the_configuration_whose_first_manifest_is_lost`.
