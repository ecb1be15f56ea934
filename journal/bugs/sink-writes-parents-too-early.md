# A foreign key between two copied tables ended the sink

**Found by** an independent test of the sink, by a model. Script: `foreign_key_ends_the_sink`.

**How it showed.** One transaction deleted an order and its reservation, and the sink then ended at every start.

**Cause.** It writes table after table, and PostgreSQL checked the key in between.

**Fix.** It defers all constraints. If one of its tables' keys cannot be deferred, it makes that deferrable for one transaction.
A `RESTRICT` key is checked at once even so, which is a known issue.

**Cost.** Queries of that table wait for such a commit.

**Test.** A step of `the_sink_honours_foreign_keys_in_a_trade`, which was seen to fail.
