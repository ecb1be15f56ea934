# Row-level security hid rows from the sink's deletes

**Found by** an independent test of the connectors, by a model.

**How it showed.** Under policies that had none for `DELETE`, deleted rows stayed in the copy.

**Cause.** PostgreSQL filters a `DELETE` by the policies, and reports no error. A `BEFORE` trigger or a rule can skip a write in the same way.

**Fix.** The session sets `row_security = off`, as pg_dump does, which turns the filter into an error. Beside triggers and rules, the sink reads its
writes back.

**Cost.** A sink that policies bind needs `BYPASSRLS`, even if they would allow everything.

**Test.** `the_sink_refuses_writes_without_their_effect`.
