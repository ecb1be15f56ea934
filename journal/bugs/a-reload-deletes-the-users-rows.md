# A reload of the sink's copy deleted the user's own data

**Who found it.** An independent test of the connectors, by a model. Its scripts are
`sinks_reload_deletes_the_users_rows` and `rebuilt_index_stops_the_sink`.

**How it showed.** Adding a table to the feed emptied a column that the user had added to another, and cascaded into the
user's table. Separately, the sink stopped for good when two rows traded a value whose index was a replica identity, or
had a foreign key.

**The cause.** A reload deleted every row first. A rebuilt index lost what depended on it.

**The fix.** A table with a trigger, a foreign key or further columns is updated in place, and only rows that the ledger
lacks are deleted. A rebuild restores the replica identity and the foreign keys.

**What it costs.** Such a reload also writes each key to a scratch table. Its time was not measured.

**The test.** `touch_only_its_own_tables` and `keep_what_depends_on_an_index` in the suite `outputs`.
