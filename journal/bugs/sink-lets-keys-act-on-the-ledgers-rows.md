# A foreign key's action deleted rows that the ledger kept, and `RESTRICT` ended the sink

**Found by** an independent test of the sink, by a model. It has no script.

**How it showed.** One commit moved a row to another parent, and deleted the former. A cascade then took the row, with the
user's columns. If the ledger deleted a parent and kept its child, the copy silently lost or changed the child. A `RESTRICT`
key ended the sink though the ledger's rows satisfied it. So did a plain key of the user's table, if a trade of unique
values had put off the cascade that would have deleted its row.

**Cause.** The sink wrote table after table, deletes first, and never looked at what keys did meanwhile. It could put off
only plain keys of its own tables.

**Fix.** No key may act on the ledger's rows or columns, and any key that is in the way is suspended.

- Parents are written before their children and deleted after them, so most commits disturb no key.
- If a table has a key that can act on the ledger's data, the sink compares PostgreSQL's count of that table's writes with its
  own. That also catches a cascade which comes by way of the user's tables.
- If the counts differ, or a statement fails, it undoes its writes, defers or drops the key, and writes again. It makes up for
  a dropped key's actions only on the user's data. Adding the key again checks it, so the sink ends before its commit if the
  ledger's rows break it.

Later fixes changed [the order](sink-reorders-deletes.md) and [the counts](sink-blames-innocent-keys.md).

**Cost.** One more query of the catalog for each commit. A commit of one row took about 2.8 ms before and 3.6 ms after, on a
busy machine with a local server that did not sync. Keys with actions add two more queries. Each commit takes a writer's lock on
all copied tables, so it waits for a plain `CREATE INDEX` on any of them.

A commit that drops a key scans the key's table, while queries of both tables wait, and one of those may lose a deadlock. With
`track_counts` off, every commit with changes drops the keys that have actions. The ledger's own path is untouched.

**Tests.** `the_sink_follows_under_random_keys` draws 30 sets of keys among three tables, with cycles and self-references, and
compares five commits or reloads under each with a model. `the_sink_lets_no_key_change_the_ledgers_rows` has the cases in which
the sink must end, and shows that an ordinary move alters no table. Both were seen to fail.
`the_sink_honours_foreign_keys_in_a_trade` demanded that the sink end at a plain key whose parent has a cascading one. It now
demands the right copy there, and was seen to fail at that.
