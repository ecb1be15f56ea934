# Starting over activated a version unchecked

**Who found it.** An independent test of the operator's tools, by a model, with the script
`starting_over_activates_a_version`.

**How it showed.** The binary held a version 2 that `version activate` had refused. After starting over, the ledger ran
that version, which rejected valid events and pending timers.

**The cause.** An export named no version, and a new ledger took the binary's newest.

**The fix.** An export names its version, and `init` and `serve` begin with that one if the binary holds it.

**Its cost.** A copy for trying a new version needs a `version activate`. An export of an earlier release still gets the
newest version, and the log says which.

**The test.** `a_ledger_that_starts_from_an_export_keeps_its_version`.
