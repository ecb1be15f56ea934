# A new column took a stream down

**The problem.** Version 2 of a small bank added a column to `accounts`, and kept version 1's handler for deposits. It compiled and activated. From then on every deposit was rejected as
`undeclared_access`, because a handler's table was matched by its Rust type. Those rejections are results, and an activation cannot be undone. A second trap has the same shape: without `overflow-checks` in the
user's profile, a balance wraps in silence.

## Old row types

| option | why not, or why |
| --- | --- |
| Refuse the version in `build` | `build` cannot see which tables a handler names. |
| Accept the types of the versions passed to `upgrades` | This was the first plan. But a later release may leave version 1 out, and the same version number would then reject those events again. |
| **Accept any row type whose columns are the table's first ones** | Chosen. It depends on the types alone. Names, widths, variants and stored forms are compared once for each type. |

A `put` through such a type takes the later columns from the row's current bytes. The engine lends a row for every declared key, so that works for a key that is only written. The joined row then goes
through the table's own type, or an old handler could store what the new type refuses to read. This path allocates and parses the row twice more; handlers with the table's own type only compare a type id.

## Kept events

| where the events come from | why not, or why |
| --- | --- |
| The order log | It holds about a minute, so a rare stream has none, and the rolling restart before an activation may take longer. |
| The sources | Posted events are not there, and an embedded ledger has none. |
| **Samples, taken where the application is called** | Chosen. The poison guard already sees each call with its rows. |

| the rows that they run on | why not, or why |
| --- | --- |
| Today's rows, read over HTTP | An order that exists is refused as a duplicate, and a cancelled one as unknown, before the handler reaches its faulty line. |
| **The rows that the event had** | Chosen. |

An event's value is seen on its sequencer, and its rows on its executor, which has only what the codec packed. So both nodes must pick the same events without talking. Each sample goes to the earliest candidate
in the latest period of epochs, which is the same wherever it is judged. A random pick would never keep one event in a thousand, so four fifths of the samples are chosen by the event's length.

The first form kept a sample as its call began. An event that hangs the old version would then have hung the command that activates its fix. So a sample counts only once its call has returned,
and an event whose rows were not kept is only declared.

The check caught a case in our own tests at once: a version with a stricter column, whose offending row was gone, would still reject the event that had written it. Dropping a format can be meant, so
`--accept-rejections-in` waives one stream.

## Whether a build wraps

`cfg(overflow_checks)` is unstable, and a build script or a plain addition in our crate would show our crate's setting. This workspace itself turns the checks off for dependencies. But `Add::add` on integers
takes the setting of the crate that generates its code, and a function that is generic over the event is generated in the crate that calls `stream`. With Rust 1.95:

| the application's crate | Ledgerline's | verdict |
| --- | --- | --- |
| `dev`, checks on | on | accepted |
| `dev`, off | on | refused |
| `release`, off | off | refused |
| `release`, on | off | accepted |
| `release` with fat LTO, off | on | refused |

The compiler does not promise this, so a test keeps one crate of the workspace compiled without checks. The refusal is in the node and the commands, and not in `build`, so that `cargo test --release` still runs.

## Checked by a reader who had not written it

| promise | what was seen on real processes |
| --- | --- |
| old handlers leave an added column alone | A blind `put` and a read with a `put` kept it. A delete, with a `put` in the same event or a later one, gave the default. |
| a version that rejects one kind of event is refused | With that kind at about 1 in 1,000 of 20,000 events, 5 of 55 kept events failed, and nothing was activated. |
| a build that wraps is refused | The tutorial of `cf65cf9` was refused without the checks, and left its ledger usable. With them it opened a ledger that `cf65cf9` had made. A crate with the checks for itself alone passed the check, and its overflow rejected the event in a `Harness`. |
| a ledger of `61cd04c` needs a confirmation | It was refused without one, opened with one, and needed none afterwards. |

The faulty version was activated in a first try, where the node was killed just after the checkpoint that followed all its traffic. Samples are saved after a checkpoint, so those were lost, and the command said only how few it had tried.
That kill also left a half-written file in `samples/` of the folder, which nothing sweeps. A rare kind whose events are as long as common ones is seldom kept.

The samples cost each call two loads and comparisons, and take a lock only when one wins, at most a few hundred times in 2,048 epochs. That is from reading, and has not been timed.
