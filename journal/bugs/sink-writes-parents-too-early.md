# A foreign key between two copied tables ended the sink

**Found by** an independent test of the sink, by a model. Script: `foreign_key_ends_the_sink`.

**How it showed.** One transaction deleted an order and its reservation, and the sink then ended at every start.

**Cause.** It writes table after table, and PostgreSQL checked the key in between.

**Fix.** It defers all constraints. If one of its tables' keys cannot be deferred, it makes that deferrable for one transaction.
A `RESTRICT` key is checked at once even so, which is a known issue.

**Cost.** Queries of that table wait for such a commit.

**Test.** A step of `the_sink_honours_foreign_keys_in_a_trade`, which was seen to fail.

**A bug of this fix.** An independent test of it, by a model, found that a plain key may be all that stops a false
cascade (`cascade_wipes_the_users_column`). With that key deferred, a live row was deleted and written anew, without the
user's column. So a key is not deferred if its parent is the child of a key with an action, and the sink ends as before.
`the_sink_honours_foreign_keys_in_a_trade` demands that, and was not run without it.

**What is left.** The same test found three more, which are known issues. `Rows::write` deletes parents before their
children have moved, so a cascade takes rows that the ledger keeps. A dropped key's cascade runs only after all tables, so
another key can fail first; that is new, but rarer than the stop which dropping the key cures. And `Progress` forgets the
width of a table that has left the feed, so its columns are not checked for a clash.
