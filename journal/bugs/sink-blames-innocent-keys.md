# The sink dropped keys that had not acted, and lost their actions

**Found by** an independent test of the sink's [rule for foreign keys](sink-lets-keys-act-on-the-ledgers-rows.md), by a model.
It showed in `cascade_through_a_users_table_is_lost`, `innocent_key_is_dropped` and `trigger_drops_keys_at_every_commit`.

**How it showed.** A trigger or another key updated a user's column, and the sink dropped the table's cascading keys. It then waited for
every reader, or ended for lack of a right. If the key led to a user's table, its cascade was lost, and the column could refer to
the wrong row.

**Cause.** That rule kept one sum of writes for each table, and made up for a key only if its parent was the sink's.

**Fix.** Deletes and other writes are counted apart, and a key is suspected only if its parent had the change that it acts on.
If a key from a user's column to a user's table must still go, the sink ends before its commit if a row that is referred to has changed.

**Cost.** Such a commit copies the parent's referenced columns. It also ends if only another column of that row has changed.

**Test.** `the_sink_keys_cascade_through_a_users_table` and `the_sink_keys_stay_if_innocent`, which were seen to fail.
