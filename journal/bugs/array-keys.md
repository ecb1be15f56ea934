# A key that is an array was recorded as its first byte

**Found by** an independent test of the engine, by a model. Script: `index_loses_rows_keyed_by_a_byte_array`,
`wider_byte_array_key_loses_rows`.

**How it showed.** An index on a table keyed by `[u8; 32]` found 90 of 100 rows. A key that went from `[u8; 4]` to `[u8;
8]` passed every check, and hid all stored rows.

**Cause.** The recorder of stored forms took an array for a tuple of columns. The search for the same mistake found that
it also stopped at a nested UUID and after 256 steps, and so missed changes beyond those.

**Fix.** A key of one column is recorded whole, and so are the lengths of arrays and each nested field. A ledger with
the earlier hash still opens, once its first stored key has been read.

If such a ledger has an affected index, its configuration runs a copy of the application that keeps the partial entries,
so that its events replay to their receipts. A starting node then approves a configuration in which the index is built
again, as an added one is. Choosing the entries by the batch's rules would have mixed both kinds in one index. Asking
for an export would have cost the ledger its offsets and idempotency keys.

**Cost.** Events wait once while the index is built. The epochs that are cut between a node's start and the switch,
usually one, still see the partial index.

**Test.** `crates/api/tests/values/forms.rs` and `crates/ledgerline/tests/added_indexes/coins.rs`.

**The first fix had gaps,** which an independent test of it, by a model, found. `--from-store` refused a ledger with partial
entries (`from_store_refuses_an_ended_ledger`), and it and `--from-backup` took a wider key (`from_store_takes_a_wider_key`).
A copy now rebuilds the index, and both read a stored key. The copy's test is `crates/tables/tests/tables/array_keys.rs`.
