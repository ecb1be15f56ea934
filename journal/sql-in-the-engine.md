# A ledger stores its SQL, and each command compiles it

**Problem.** [The evaluator](sql-evaluator.md) ran beside PostgreSQL only. The engine could be given tables only as Rust types,
and every command wanted its application before it read its arguments. Nodes and restores must need no file.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Where the text is | An object of its own, named by a digest; within the identity | The identity, which already has a checksum, a spare and a place in each backup. A backup's root and an export's `snapshot.json` repeat it. The fingerprint covers it. |
| How a command finds it | Run on the built-in application, and again on an error that carries the text; look first | Both. The error alone is not enough, as `serve` checks `--change-feed` before it opens the store. Looking alone is not enough, as a node must answer probes while its store is down. So a look gets 2 s. `local.json` has a copy, since a local cluster's store stops with it. |
| Who links the compiler | The library; only the stock binary | The binary. PostgreSQL's parser costs a clean build about 200 CPU-seconds. |
| Slots | Pack the declared keys' values with the event; find each key again | Find it again, among the engine's keys. The packed event is then only its arguments. |
| Scans | A look-up a row; pages | 16 rows, and then 1,001 from the start, so that a statement stays within four look-ups. |
| A repeated id | The engine's likeness of JSON members; the arguments' values | The values, [by name](bugs/sql-retry-after-a-change.md). The likeness takes zero for absent, and SQL does not take it for NULL. |
| Indexes | Let the engine infer scopes; declare them all | The evaluator knows which entries a statement can move, so it promises to leave every other. |

Each random program that runs beside PostgreSQL also runs in the engine's harness. Results, tables, records and timers must agree.

## Cost

Tallyway, as `serve` with native topics and 2 million wallets, at 60,000 events/s for 6 s on two cores that it shared with
`bench`. The VM's load average was 55 to 180. The runs took turns, and each was verified. The figures are µs of the node's CPU an event.

| Scheduler | Rust | SQL | Rust ÷ SQL, of the medians |
| --- | --- | --- | --- |
| planner | 9.73, 10.51, 9.82 | 12.64, 13.72, 11.43 | 78% |
| hub | 10.81, 10.03, 11.08 | 15.09, 15.89, 15.13 | 71% |

`--example cost` times the steps alone. These are the medians of three runs, in ns an event, and callgrind's instructions.

| Step | Rust | SQL |
| --- | --- | --- |
| declare | 311, 327, 337; 4,800 | 1,147, 1,222, 1,109; 14,000 |
| apply, which is serial | 239, 265, 256; about 4,300 | 1,528, 1,625, 1,466; 16,400 |

**The target, 70% of Rust's top rate, was not measured, and is probably missed on many cores.** The ratio of CPU meets it, but
at this low rate fixed costs flatter it. And 38% of these events form one serial group, which at 1.5 µs each caps SQL near
1,700,000 events/s, before the engine's own share of that step.

## What did not help much

Finding a row that the event has already used by its value, not hashing a named key, skipping empty lists of conditions, and a
shortcut for keys of one variable were expected to save a fifth of applying. Together with changes to the engine's keys they
saved 8% of its instructions, from 17,900, and no time that this machine could show. The profile is flat: finding and decoding rows
take a quarter, encoding them a tenth, and walking trees most of the rest. [Flat steps](sql-steps.md) came next.
