# A wrong clock skipped the wait of starting over

**Who found it.** An independent test of the operator's tools, by a model, with the script
`wrong_clock_skips_the_wait_of_starting_over`.

**How it showed.** The final export ran on a machine whose clock was 3 minutes behind. `init` did not wait, and a retry
under the same key paid again.

**The cause.** The wait was shortened by the export's age, which was the difference between two machines' wall clocks.

**The fix.** The new ledger waits for all that was left of the window when the export was taken.

**Its cost.** Loading an old final export also waits, for 120 s at most by default.

**The test.** `an_export_whose_clock_was_behind_does_not_shorten_the_wait_for_retries`.
