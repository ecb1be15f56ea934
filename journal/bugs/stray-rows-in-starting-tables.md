# Empty rows, totals and unreadable timers were loaded

**Found by** an independent test of starting tables, by a model. Script: `row_of_bare_commas_is_loaded`,
`unreadable_starting_timer_is_loaded`.

**How it showed.** The line `,,` became a row with an empty key, and a row of totals became a customer called Total. A
timer with a misspelt event loaded, and was used up without effect when it fell due.

**Cause.** A row was only asked to fit its columns' types.

**Fix.** Outside exports, a line of bare separators is skipped, and an unquoted label of totals with no other text in
its row is refused. Each timer's event goes through its stream's parser.

**Cost.** Loading parses each timer's event. A real row whose only text is `Total` must quote it.

**Test.** `crates/tables/tests/tables/stray_rows.rs`.

The first fix also refused a ledger's own export that held such a timer (`own_export_with_an_old_timer_is_refused`). An
export that has its checksum now loads whole, [in the version that made it](export-brings-unreadable-timers.md).
