# The sink ended when rows traded a value that a foreign key refers to

**Found by** an earlier check of the sink, by a model, which left it as a known issue. It has no script.

**How it showed.** Two rows traded a unique value, and the sink ended at every start. That took a foreign key to the column
that acts on updates, or a deferred one between two of the sink's tables.

**Cause.** The sink does without the index for that transaction, and so without the foreign keys to it. It did not drop one
that acts on updates. And it altered tables while others lacked their changes, which made deferred checks run too early.

**Fix.** At a collision it undoes its writes, drops the index, and writes all tables again. Then it does what the keys would
have done, from a copy of their old values, and restores them. A reload goes the same way.

**Cost.** A savepoint for each commit. A trade copies the referenced columns once for each key that acts. The sink still ends
if a `RESTRICT` key of the user's own data forbids the change, or a cascade breaks a unique constraint there that is not deferrable.

**Test.** `the_sink_honours_foreign_keys_in_a_trade`, which was seen to fail.
