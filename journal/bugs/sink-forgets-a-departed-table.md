# A table that returned to the feed overwrote a user's column

**Found by** an independent test of the sink, by a model. It has no script.

**How it showed.** A table left the feed, a version added a column with the name of one of the user's, and the table
returned. The load replaced the user's values.

**Cause.** `Progress` said how many columns are the sink's only for the tables in the feed.

**Fix.** It keeps that number for departed tables too, so the sink ends with the remedy, as for any other table.

**Cost.** One more member in the stored progress, which earlier builds ignore. Nothing is known of a table that left under an
earlier build. The sink refuses one of 0.2.0 anyway, as that lacks its mark.

**Test.** `the_sink_spares_a_namesake_in_a_table_that_returns`, which was seen to fail.
