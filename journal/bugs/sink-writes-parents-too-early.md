# A foreign key between two copied tables ended the sink

**Found by** an independent test of the sink, by a model. Script: `foreign_key_ends_the_sink`.

**How it showed.** One transaction deleted an order and its reservation, and the sink then ended at every start.

**Cause.** It writes table after table, and PostgreSQL checked the key in between.

**Fix.** It defers all constraints. If one of its tables' keys cannot be deferred, it makes that deferrable for one transaction.
A `RESTRICT` key is checked at once even so.

**Cost.** Queries of that table wait for such a commit.

**Test.** A step of `the_sink_honours_foreign_keys_in_a_trade`, which was seen to fail.

**A bug of this fix.** An independent test of it, by a model, found that a plain key may be all that stops a false
cascade (`cascade_wipes_the_users_column`). With that key deferred, a live row was deleted and written anew, without the
user's column. So a key is not deferred if its parent is the child of a key with an action, and the sink ends as before.
`the_sink_honours_foreign_keys_in_a_trade` demands that, and was not run without it.

**What was left.** The same test found three more. Two were cured by [a rule for all keys](sink-lets-keys-act-on-the-ledgers-rows.md),
which also replaced that exception and its demand. The third was [a forgotten table](sink-forgets-a-departed-table.md).
