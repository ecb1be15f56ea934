# A node that was only paused could be given up

**Who found it.** A model, by reasoning. No script showed it.

**How it showed.** `order-log recover --without NODE` let lanes resume without hearing that node. If it was only paused, and the old log servers returned with their proofs, it
could go on with those and answer clients from a history that the ledger had given up.

**The cause.** The command took silence for death. Only the known issues said to stop the node first.

**The fix.** The command needs `--node-stopped`, as `backup fence` needs `--old-ledger-stopped`. A lease on each node would enforce that, but then an outage of the
checkpoint store would stop every ledger.

**What it costs.** Runbooks need the flag. `chaos` gives up only log servers, and is unchanged.

**The test.** Each test in `tools/cli/tests/witnesses` that gives a node up first demands the refusal without the flag.

## What remains

The operator's word can be false. The command cannot check it, as a paused node and a dead one both send nothing. Nor can the node: one that wakes, reaches a quorum of log servers
with their proofs and cannot reach the store, sees the same bytes whether or not it was given up. If it was not, it must answer, since events run through an outage of the store.
