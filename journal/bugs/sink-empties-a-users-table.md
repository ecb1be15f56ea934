# The sink emptied a user's table, and ended at a user's index

**Found by** independent tests of the connectors, by models.

| script | how it showed | cause | fix |
| --- | --- | --- | --- |
| `sink_empties_a_table_of_the_users`, also with `dropped` | A table returned to the feed. The sink emptied the user's table of that name, or ended if there was none. | It remembered its tables by name. | The name of a table's primary key marks it as the sink's. Every commit locks its tables and checks that. |
| `unique_index_stops_the_sink` | Two rows traded a unique value, and the sink ended at every start. | PostgreSQL checks after each row. | After such a collision, it deletes the changed rows and inserts them. If the table has columns, triggers or foreign keys of the user's, it drops that index and builds it again instead. |
| `sink_cannot_follow_a_table_named_excluded` | The first change ended the sink. | The upsert's target had no alias. | It has one. A table named like another's primary key works too. |
| `publication_stops_the_sink` | The sink ended in a database that publishes all tables. | The table of progress had no replica identity. | It has one. |
| `sink_cannot_copy_a_column_named_xmin` | The sink could not create that table. | PostgreSQL reserves six names of columns. | Those get a `$` at their end. |
| `sinks_reload_deadlocks_a_reader` | A reload blocked every query, and aborted one. | It altered every table. | It alters only one that lacks a column. |

A table's oid would not outlast a dump and a restore, and its comment is the user's to change. Our first fix always deleted after a collision. That emptied the user's columns and fired cascades, as `sink_deletes_the_users_rows_at_a_swap` showed. Building an index shuts out queries until the commit, which a DEFERRABLE constraint avoids.

**What it costs.** A commit has three more round trips, and two for each changed table. Of an earlier release's tables, only those that it was filling are marked. One that had left the feed must be dropped before it returns.

**Test.** `the_sink_touches_only_its_own_tables`.
