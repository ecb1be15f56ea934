# One derivation of a layout

**The problem.** `init`, `serve`, `layout apply`, `version activate` and a restore each built a layout by hand, and
each forgot something else: [the streams](bugs/a-restore-forgets-the-streams.md),
[the schemas](bugs/an-activation-drops-schemas.md), or [that the file was old](bugs/a-balance-undoes-changes.md).

| option | verdict |
| --- | --- |
| Every command refuses a file that differs from the ledger. | A restore into an empty folder has no file to correct, and a lost zone must be replaced with whatever file is at hand. |
| Leaving a section out never turns anything off. | The manual says that `layout apply` turns off what its file leaves out, and `registry` and `[schemas]` have no other way to say so. |
| **Each command names what it takes from the file.** | Chosen. `Derivation` has a case for each, and `derive_layout` makes the same checks for all. |

A plain `layout apply` still takes the whole file, so it could undo a change. It now names all that it turns off. A file
that also changes nodes or lanes is most likely an old copy that was edited for a resize, and is refused.

**A wrong guess.** We first meant `version activate` to ignore the file's schemas for existing topics. But an operator
who adds a field to a result edits its schema too, and the new field would have been dropped. So a schema that differs
is refused, and only a missing one is kept.
