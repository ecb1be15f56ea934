# After a column was added, two kinds of export did not load

**Found by** an independent test of SQL applications, by a model.

**How it showed.** The export of a table that had only its key lacked a field. A row just under 64 KiB passed the limit with the new column,
so it neither loaded nor took an update. Rust's rows did not load either.

**The cause.** A short row had to have one column, as in Rust. And the defaults counted as soon as a row was stored again.

**The fix.** A SQL row may have no column. A row over the limit drops last columns that hold their defaults, in any load and in SQL's
writes.

**The cost.** The writes need the fourth rules. A Rust handler's `put` of such a row is still `too_large`.

**Tests.** `a_table_that_had_only_its_key_takes_its_earlier_rows`,
`a_row_that_fitted_before_a_column_was_added_still_loads_and_takes_updates` and
`a_row_that_fitted_before_a_column_was_added_is_exported_and_loads_again`.
