# Making room: what it removed, and what it did not

**The problem.** The engine's folders divided by thread, and not by role. Each kind of input and output was woven through the sequencer, and 116 patches had to keep applying to every edit.
Native topics, emits and timers would each have been written several times over.

**What changed.** The files moved into `sequencer`, `planner`, `owner`, `executor` and `posted` by a script, in a commit of their own. The engine's simulation printed the same counts for seeds 0 to 99 before and after.
The seams were then cut, planted bugs became switches, and sidelining was deleted. [ARCHITECTURE.md](../ARCHITECTURE.md#where-new-kinds-of-things-go) lists the seams.

| | cf65cf9 | 1a44389 |
| --- | --- | --- |
| lines under `crates/*/src` | 79,419 | 90,397 |
| of those, native topics, which no command uses yet | 0 | 4,621 |
| terms in ARCHITECTURE.md | 40 | 45 |
| circles of files that import each other | 28 | 30 (at 6d030c8) |
| patches that must keep applying | 116 | 0 |
| types called `Place` | 8 | 0 |
| meanings of "seal" | 5 | 1 |

**The library did not get smaller.** Deleting sidelining took about 2,000 lines out of the Kafka connector. Meanwhile the fixes of known faults added more: the named build, outcomes by id, renewals,
ordinary files, proofs and zones. They also added six terms, and one went. Nobody worked on the circles, and the engine's largest grew from 6 files to 11, as `builds` and `exchange` now import each other by way of `context`.

**A wrong guess.** We expected the end of the re-exports to spare most crates a rebuild after an edit of the engine. Only `server` and `tables` lost their direct import.
`support` wraps the engine's `Input`, and nearly everything imports `support`. Moving `io.rs` and the types that it names into a crate of their own would finish that.

**What is left.** The runtime's gateway still keeps its own tables of pending requests. Stored and signed forms of a partition still use bit 31, as older data has it.
