# An inherited key deleted rows of the sink's copy

**Found by** an independent test of the sink's [rule for foreign keys](sink-lets-keys-act-on-the-ledgers-rows.md), by a model.
It showed in `inherited_key_deletes_the_ledgers_rows`.

**How it showed.** A copied table was a partition of a user's table with a cascading key, and silently lost a row.

**Cause.** The sink looked only at keys that were declared on its own tables.

**Fix.** Inherited keys order its writes too, and it ends before the commit if one has deleted rows.

**Cost.** None.

**What is left.** An inherited key's other actions are not guarded. Two more finds of that test were not attempted, and are known
issues with expected failures. In `users_delete_cascades_into_the_copy`, the user's own transaction cascades, which the sink never sees.
In `key_of_mixed_columns_ends_the_sink`, which that rule brought, children are matched after the ledger's part of their key has changed.

**Test.** `the_sink_keys_delete_nothing_if_inherited`, which was seen to fail.
