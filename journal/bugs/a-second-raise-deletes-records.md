# Raising the retention a second time by restarts was ignored

**Who found it.** An independent test of the fixes, by a model, with the script
`second_raise_by_restart_deletes_records`.

**How it showed.** A retention of a year was shortened to 5 s by the command. Every node was then restarted with a year
again, and records still went after 5 s. No release had this bug.

**The cause.** The record of the settings took every former value for an outdated file, even if all files had changed to
it.

**The fix.** All files together may return to a longer limit.

**Its cost.** In a ledger of one node, an outdated file can undo a shortening. That loses nothing.

**The test.** `all_files_together_return_to_a_longer_limit_but_only_by_changing`.
