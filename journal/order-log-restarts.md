# A log server's Raft id never outlives its process

This still holds for a server that cannot [prove its disk whole](order-log-proofs.md).

**Problem.** Raft assumes that a member's disk keeps its promises. A server cannot tell a restart from a disk that was restored
from a backup. If it votes with such a disk, it and one lagging member elect a leader that lacks committed records. So after
every start a server must count toward no majority until it has caught up with a majority that excludes itself.

**Options.** Neither of the first two was built.

| option | why not, or why |
| --- | --- |
| Keep the id, and hold back its votes and acknowledgements until it has caught up. | Catching up needs acknowledgements, so we would have to hide them from openraft's commit rule, and let a follower's log go backwards. That is consensus of our own, inside the library's. |
| Keep the id after a clean stop, and draw a new one otherwise. | A backup of a cleanly stopped server looks clean. |
| **Draw a new id at every start** (`fa0bc12`). | The old id has crashed for good, which Raft handles. Joint consensus for the swap is exactly "a majority that excludes itself". |

The choice costs three membership entries a lane for each restart. In return a restart, a wiped disk, a damaged disk and a
replaced server are one path, in `server/membership.rs`, and `allow_log_reversion` stays off.

**What is still ours** is founding a group again once a majority of ids is gone (`server/resume.rs`). It needs every voter, and
takes the best log. Three things in it are less obvious than they look.

- The founder asks everybody twice. With one round, a slow founder could act on answers from before another had founded the
  group, committed, and lost one disk.
- "Not empty" does not mean "has not lost its disk": a wiped server that has partly caught up is not empty. So a membership
  records an identity for each voter's copy, and a wipe or damage changes it.
- Two old disks, or an old and an empty one, cannot be detected by the servers. Readers detect it, because a subscription names
  the last record seen.

**Bugs.**

- *A leader that had outlived both followers kept the group from resuming* (fixed in `773890a`). It still sent entries to a
  restarted follower, which therefore thought all was well, while the others deferred to its log. No scenario had a learner as
  the best copy. Seed 1 of the random faults found it on their first run. It is now a scenario, and a planted bug.
- *A disk from before the log was created again got a vote* (fixed in `2719738`, found by reasoning). Its term was higher, so it
  did not look diverged. Each creation now has an identity.
- *The test for that passed with the bug planted.* The foreign copy got its vote, its store then failed, and it healed by being
  set aside, which was what the test looked for. A system that repairs itself hides its bugs. Every test now fails on a store
  failure or on damage that it did not cause (`969a19b`).
- *A reader was told of the log's end too early.* A new leader learns what is committed only with its own first commit. Until then
  its heartbeats gave too low a figure, and a restarted follower that matched it reported the end. No record was lost, but a node
  could call itself caught up, and `order-log recover` could take a whole log for a short one. A test on an overloaded machine met
  it once, and with slow fsyncs it showed in 4 runs of 4. A follower now reports the end only after a commit in its leader's term.
- *A test was wrong.* After a forced recovery, a record of the abandoned history appeared in the new one, in 5 of 32 runs. It was
  at a new offset: the split had caught its acknowledgement, and its client had rightly offered it again.

Following the runbooks word for word, on real processes, found three more. Each lay between the log servers and the rest.

- *A restart silenced the report of a loss.* With every disk put back from a backup, the node stopped as it should, and its test
  ended there. But a supervisor restarts it, and it then knew only its checkpoint, and served from the short log. A node now
  halts the ledger before it stops, and only `order-log recover` lifts that.
- *`order-log recover` never finished with one survivor of three.* It held the recovered group of one against the three servers
  that are assigned the lane. The tests had always had two or three servers running.
- *`local up` waited ten minutes for disks that were gone,* and a server that was still reading its disk said that it was ready.
  A server's status now has a field for each.

**What catches their kind.** The random faults of `tests/log/seeded.rs`, the bugs in `crates/order-log/planted`, and the runbooks' own
tests in `tools/cli/tests/log_servers.rs`.
