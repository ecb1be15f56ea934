# A ledger was made in a location that held other data

**How it showed.** A ledger that was made in another's second location collected that one's row files. `init`, `doctor` and the nodes deleted a user's
objects under `staged/`, `doctor/` and `pins/`. In a half-emptied prefix, a new ledger got the old one's balances and poison verdicts.

**The cause.** `init` took a location without `ledger.json` for an empty one, and three kinds of cleaning deleted all that lay under their folder's name.

**The fix.** A creator lists each location, and refuses one that holds any object. It then writes a claim, `creating.json`, which goes when the ledger
exists. Only beside a claim do objects count as those of an unfinished creation, so the check needs no list of names, and an interrupted `init` still
resumes. (`checkpoints/src/vacancy.rs`) Before `init`, `doctor` makes the same check. Staged records, scratch objects, pins, notes of source positions and
half-written files are deleted only if their names have exactly our form.

**What it costs.** A few more requests when a ledger is made, among them a listing of the prefix's top level. A store can no longer share its prefix or folder
with anything else. Tables that an older binary had staged for an unfinished `init` have no claim, so that location must be emptied. Existing ledgers are not affected.

**The test.** `stores.rs` in the `init` suite, whose tests failed without the fix, and `objects_of_others_among_the_pins_are_never_collected`.

**The attack.** Other fixes had added folders whose names were read loosely. A user's `placements/2026_01-03.csv` or `damaged/01-12.csv` was deleted, and numbered files under
`disputed/` or `coordinators/` were taken for the ledger's own notes. All four now count only exact names. `objects_of_others_among_the_notes_are_neither_obeyed_nor_deleted`
failed before that, and the test of the pins fails if its filter is taken out.
