## Replays that change results

We read the engine's digests, the nodes' files and uploads of them, the runs and gaps, `results accept-changes` and `tests/divergence`, and followed them through exports, changes of lanes, versions, state syncs and the embedded ledger.
The digest itself held: it covers outcomes, changed rows and reads, and the simulation finds it the same on every replica and in every replay.

Where it was kept did not hold. Beside the two known issues, reading found three more ways to an unchecked replay. None was staged.

- A node whose disk stalled for 250 ms, or failed a write, answered without its digest. After a kill, its folder still passed for whole.
- An export's replay published results and recorded no digest of them anywhere that lasted.
- A node forgot its oldest digests beyond 100,000, as in a long outage of the checkpoint store.

[Receipts in the order log](bug-replay-changes-results.md) replace all of that. One thing remains as it was: `results accept-changes` concerns each node's *next* start, so it should be run while the nodes are stopped.
