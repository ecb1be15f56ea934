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
Results from before this change go unchecked.

**The test.** The tests of `tests/divergence/replay.rs`. The simulation now checks that a batch has one digest on every replica and in every replay.

**The attack.** The tests fail with the comparison, or the checkpoint at a stop, switched off. A real power cut of an embedded ledger, followed by a hotfix, still changed an answered result in 6 of 6 tries. An embedded ledger now syncs
the digests before it answers, many at a time, and waits up to a minute for that. None of 6 tries then changed a result. It costs a second sync for each answer: one request at a time took 13 ms instead of 8 ms, on a loop device of a busy machine.
`an_embedded_ledger_syncs_a_digest_before_it_answers` fails without it. A cluster does not sync them, which would put every node's disk in the way of each answer and still not cover lost disks.
A rolling restart with a harmless rebuild, and a start on a ledger from before this change, raised no alarm. A bad hotfix on one running node halted the cluster in 4 of 4 tries. Going back to the old build was enough in 3. In the fourth the hotfix had answered
first, so the old build was refused too. The message and the docs now lead to `results accept-changes` for that.

**The last second.** If every replica of a shard lost its disk or its power, the digests that were not yet uploaded were gone, and another build changed those results in silence. A cluster's node now records its run in the store before it answers: its build, a name for its
folder that lasts until the machine restarts, and at a clean end that all digests are uploaded. A start finds a *gap* if that run was cut short and the folder is another or an older one, or if a sibling's uploads go further than its own digests.
Another build then stops at the first logged batch that has no digest, unless a sibling without such a gap runs. The gap is carried from run to run until one has replayed the log. `results accept-changes` voids it. After `kill -9` of every node the folders are whole, so nothing changes there.
The tests are those of `tests/divergence/gaps.rs`, and `a_gap_is_left_only_where_digests_may_be_missing`.

It costs a few requests to the store at each start and one at a stop, and a node with a new disk or build needs a store that it can write. After such a loss under load, even a harmless rebuild must wait for the earlier build, and a fix for a poison event needs `results accept-changes`.

**What is left.** A node that kept its disk cannot know that a sibling outlived it by less than an upload, answered more, and then lost its disk. `checks/known-bugs/scripts/replay_unchecked_by_a_sibling_just_behind.py` shows that.
Closing it means that no new build starts after a crash until every sibling has come back, so a dead machine would block the fix of a poison event, or that each answer waits for a second copy of its digest.
The same executable also replays a gap unchecked, or no ledger would resume by itself after a power cut. So one that is impure can still change that second's results, as `impure_replay_unchecked_after_losing_every_disk.py` shows.

**The attack on the gaps.** Rebuilds were rolled through a cluster by kills, with every other disk wiped, and around a resize, and none was refused. A rebuild on an empty disk that started before its sibling waited for it, and then replayed.
If two builds ran side by side and every replica loses its disk and its last digests, both are refused. `results accept-changes` is the way out, and the docs now say so. A power cut that leaves the machine's boot id unchanged was not tried.
