# A reload emptied a user's inheriting table, and overwrote a user's column

**Found by** an independent test of the sink, by a model. Scripts: `reload_empties_a_child_table` and
`new_column_overwrites_the_users`.

**How it showed.** A table that `INHERITS` from a copied one lost its rows. So did one whose cascading foreign key was added
just as a reload began. And a new version's column replaced the values in a user's column of the same name.

**Cause.** Deletes lacked `ONLY`. The sink looked for foreign keys under a lock that let one be added. It knew its columns
only by their names.

**Fix.** Deletes have `ONLY`, and the look is under a writer's lock. The stored progress says how many columns are the sink's,
and it ends with the remedy if a later one exists already.

**Cost.** After a return to an earlier version, a column that the sink itself left behind must be dropped too. The check cannot
be made if the progress table was dropped. A table that was out of the feed [had a later fix](sink-forgets-a-departed-table.md).

**Test.** `the_sink_spares_heirs_and_namesakes`, which was seen to fail at the inheriting table. Only the script tests the race.
