# Fewer judges

**The problem.** There were four serial models: the simulators', the one of `tools/fuzz`, Tallyway's in `tools/trials`, and the independent judge's.
The first two both knew the engine's rules of access, size and expiry, each for an application of its own. Timers or scans would have gone into both.

| option | verdict |
| --- | --- |
| Delete `tools/fuzz` | Only it reaches the real limits on real processes, with deletes, upgrades and poison events. |
| Spell its programs out as the simulators' scripts | An event with 10,001 keys would take most of the 1 MiB that it may have. Not built. |
| **Add its tables and a sweep over many rows to the scripts** | Chosen. One application and one model now serve both simulators and the real processes. |
| Judge `verify` and `chaos` by the Python model | It takes minutes for a million events, and `verify` checks thirty million. |
| Judge the independent check by the Rust model | It would no longer be independent. |

So Tallyway's Rust model stays. It knows that application's contract and no rule of the engine, so no feature is taught to it. The rigs stay too. They hold no model,
and each does something that the others cannot; [CONTRIBUTING.md#testing](../CONTRIBUTING.md#where-to-teach-a-new-feature) says what.

The change removed as many lines as it added (894 and 890, with the docs). The gain is one place to teach. The simulators draw the same scripts as before:
60 seeds gave the same counts as cf65cf9.

The two models disagreed. The simulators' stopped at an event's first fault, while the engine runs on, and prefers `too_large` to `undeclared_access`. No seed
of the tests had shown that. The model now follows the engine's rule, as the other did.

## Small limits for simulated real nodes

With real limits, no seed reached a slice, a spill, a flush or backpressure in the real shell. Megabytes of traffic would have made seeds too slow.
`--small-limits` sets the bounds through a field of `[tuning]` that no file can set. It is a mode of its own, with dice of its own, so the other tests' seeds draw what they drew.

The first 24 seeds flushed only 3 generations, so a smaller share of memory was added to the draw. Then 100 seeds ran 14,289 epochs in slices and 9,386 without a plan,
spilled 23,257 pieces, flushed 114 generations, and held events back 7,767 times for a checkpoint and 169 times for the publisher. They found no bug.

After other changes had redrawn the seeds, seed 47 failed with "epochs keep running with no traffic". The check was wrong for this mode. It allows 12 s for queued requests to drain,
and a node with 1,000 bytes for unsaved state runs about six epochs a second. That run came to rest after 17.5 s. In this mode the 12 s now begin with the last epoch that has events.
