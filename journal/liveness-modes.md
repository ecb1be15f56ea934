# Liveness modes: healing only what the guarantee asks for

**Problem.** [A node that slept never woke if its sibling had died](waking-node.md), though guarantee 7 promised results. Both simulators had passed
thousands of seeds. They did take replicas away and require progress, but only after healing everything, so the replica that stayed had had time to hear from
the others. Then they brought everybody back. The engine's simulated order log was also never trimmed.

## Options

| option | verdict |
| --- | --- |
| Let the existing step take any replica, at once | Every seed would stand for another run, and the return of lost replicas would lose its test. |
| **A mode of its own, as in TigerBeetle** | **Chosen.** The storm is the same. Before it, the seed picks who survives: one replica of each shard, and a bare majority of the log servers. All others are lost for good. |

Survivors may sleep from any moment of the storm until the others are gone. The lost ones may at first be only paused or cut off, one way or both,
since a half-dead peer can do more harm than a dead one. Then they die, and progress is required again.

The log servers' part follows the corrected guarantee. If the survivors all counted when the others were lost, and none has restarted since, they get
no help. Otherwise every server runs once more, or the operator goes on without the lost ones.

## What it took to find the known bug

| simulator, before fee2f8d | seeds that stalled |
| --- | --- |
| real nodes: survivors sleep in any way, and the others are lost in any way | 0 of 64 |
| and a third of the runs are harsh: all survivors are suspended, and all others die | 1 of 61 |
| and most harsh runs go to sleep only after the storm | 11 of the first 100 or fewer |
| engine, with a log that is never trimmed | 0 of 1,600 |
| engine, with a trimmed log and a shell that does not look at the checkpoint store | 3 of 300 |

With the fix, all of those seeds pass. The bug is kept as `a-sleeper-waits-for-a-peers-word`.

**Wrong guess.** We expected uniform chance to find it. But one peer that is awake or only half dead tells the rest of the newest checkpoint, and a sleeper
that the storm restarts restores that checkpoint anyway. Every shard must be unlucky at once, so that has to be drawn once for the run, and not for each machine.

## What it found

**A majority of log servers that came back was thrown away** (seed 742 of real nodes at 2084b69, fixed in 83a0c86). One server slept, and a second restarted, so the lane
had no leader for a minute. The second was then lost, and the sleeper woke half a second later. Two servers that count were left, and the ledger stalled for good.

A group that could elect a leader is given five seconds for that, and is then founded again if all its members run. But those seconds had been counted from the loss of the
leader, so they were over when the majority returned. The lost server had answered just before its end, so all seemed to run. Founding again gives every copy a new Raft id,
and from then on the lane needed the lost server. Tests that heal everything saw only a needless resumption.

The time now counts from when an election becomes possible. `a_majority_that_comes_back_after_a_long_pause_needs_no_third_server` shows it on real processes,
and the bug is kept as `a-returning-majority-is-founded-again`. The first form of that test passed with the bug, as it left to chance which server had the best copy.

**One failure was the simulator's** (seed 47 at 83a0c86). It took a log server that had never restarted for one that counts. But a copy whose write fails on a full disk is
opened again under a new Raft id, as at a restart, and its server rightly said that it did not count. The simulator now asks such a server's probe too, and guarantee 7 names the case.
