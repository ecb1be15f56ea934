# A group whose offsets could not be read was described as dead

**Who found it.** A reading of the answers to admin clients, by a model.

**How it showed.** In a test against a ledger in memory, DescribeGroups said `Dead` of a group with committed offsets.

**The cause.** For a group that never had members, a failed read of the ledger counted as having no offsets.

**The fix.** The client gets `COORDINATOR_LOAD_IN_PROGRESS`, and asks again.

**What it costs.** Nothing.

**The test.** `a_group_whose_offsets_cannot_be_read_is_not_called_dead`, which failed without the fix.
