# Starting over with another file lost the timers that it could not parse

**Found by** an independent test, by a model. `serve new.sql --from export --tables-only` loaded timers whose input the file had renamed. Each fired as `malformed`, so its hold never lapsed.

**The cause.** The load skipped its check of timers for every unedited export, so that a ledger's own export always loads.

**The fix.** It skips that check only if the export is of the same version and, in SQL, of the same text.

**What remains.** Another Rust application with the same version number passes for the exporter.

**Test.** `another_file_does_not_start_over_from_timers_that_it_cannot_parse`.
