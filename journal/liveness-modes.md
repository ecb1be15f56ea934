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
