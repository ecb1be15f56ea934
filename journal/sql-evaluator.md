# One interpreter declares and applies SQL events

**Problem.** Every rule and every repair had to be written in Rust. An application should be one SQL file that behaves
as it does in PostgreSQL, names its keys before it runs, and keeps 70% of the Rust Tallyway's rate. This entry covers the
compiler and evaluator, `crates/sql`. Its [README](../crates/sql/README.md) lists its limits and refusals.

[A later entry](sql-in-the-engine.md) connects it to the engine and to the workspace, and has newer timings.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Values | Reference counts; borrowing from an arena | Borrowing. Values are `Copy`, and text is never copied from an event or a row. The cost is that `array_append` in a loop takes quadratic memory, hence a limit of 256 MiB. |
| Code | Closures; trees | Trees, because declaring and the proof that timers' names are known walk the same code. Closures were not measured here. |
| Declaring | A second analysis; the same interpreter with an unknown value | The same interpreter, so that the two cannot drift apart. The tests' ledger panics on any undeclared key, scope, index entry or timer. |
| Rows | A slot for each statement; a slot for each key | For each key, found by comparing with the declared keys, because two expressions can name one row. |
| Deep files | Counting brackets; a large stack and a limit on tokens | The latter. `1+1+…` has no brackets, and PostgreSQL's C code recurses on it. |
| The workspace | A member; one of its own | Its own, for now. pg_query's build script adds features to `regex`, `itertools` and `bitflags`, which RocksDB's build script shares, so joining rebuilds RocksDB once in every target folder. |

## What PostgreSQL showed

Seeded random programs run in both, and every result and table is compared. They found:

- `ROW(a, b)::t IS NOT NULL` is planned field by field, so a later field's domain may never be checked. We now do the same.
- The subscript of a NULL array is not evaluated, and an `IMMUTABLE` function of constants is run in planning, where it
  can fail although no row matches. We now do both. Each showed in about one program in a thousand.
- `WHERE integer_key = numeric_expression` uses no index, so PostgreSQL evaluates the expression only if the table has
  some row. No evaluator that reads only declared keys can copy that. The generator's keys therefore cannot fail.
- A loop from -2^31 is `too_large` here, and kept PostgreSQL busy for minutes. The generator's loops are now short.

After those changes, seeds 3000 to 3799, 4000 to 4799 and 5000 to 5799 agreed with PostgreSQL 18.6.

## Speed

`examples/speed.rs`, since removed, timed Tallyway's payments, with rows already decoded. The budget for 70% of the Rust version's rate
is 450 ns to parse and declare, and 650 ns to apply and answer. **It is not met.** On a 32-core VM with a load average
of 60 to 80, the medians were about 330 ns to parse, 590 to declare and 1,090 to apply and answer,
and up to 510, 980 and 1,860 in the worst runs. Neither a quiet
machine nor the Rust version was timed beside it, so the load's share of that is unknown.

Testing conditions without copying their operands, checking simple domains without the interpreter, and reading JSON a
word at a time together halved parsing, and took a quarter off the other steps. That was at `opt-level = 1`, and they
were not measured apart. The profile is now flat. Not yet tried: inlining calls and folding their constant arguments,
leaving out of declaration whatever cannot affect a key, binding slots to statements, and closures in place of trees.
