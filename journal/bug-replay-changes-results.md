# A hotfix under the same version changed answered results

**How it showed.** A build that charged a fee replayed the events since the last checkpoint. `applied` became `insufficient_funds` under the same idempotency key, with no
warning, embedded and on a cluster, after a kill and after a clean stop. Code that reads a clock did the same with one build.

**The cause.** The order log holds events and no results, so nothing compared a replay with the first run.

**The fix.** The engine makes a digest of each batch's outcomes, changed rows and reads. The node holds the batch's answers until that is written to its folder, and copies the digests to the
checkpoint store at once, or once a second if it is busy. A replay that differs stops before it answers that batch, and halts a cluster, since a sibling may lack the last digest. A clean stop takes a checkpoint. A verdict on a poison event, an accepted
loss of the order log, and `results accept-changes` void the digests that they concern.

Digests in the order log would also outlast a power cut or the loss of every disk at any moment. They were not tried: each result would wait for a second quorum write.

**What it costs.** A hash of each outcome and changed row, a hop to a writing thread before each answer, and one small upload a second from each busy node. None of it was measured.
A stalled disk delays answers once, by 250 ms, and is then left out. A stop takes up to 3 s longer. Payloads of outcomes have 8 more bytes, so the mesh's version rises, and all nodes must be upgraded together.
The last second goes unchecked if all replicas of a shard lose their disks or power at once, and so do results from before this change.

**The test.** The three tests of `tests/divergence/replay.rs`. The simulation now checks that a batch has one digest on every replica and in every replay.
