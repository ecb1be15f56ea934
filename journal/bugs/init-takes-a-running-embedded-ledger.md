# `init` took the tables of an embedded ledger that had not ended

**Who found it.** A review of starting over, by a model. It has no script.

**How it showed.** `init --from` a plain export of an embedded ledger needed no flag, and did not wait for retries. A cluster that
replaced that ledger lacked its later events.

**The cause.** `init` knew that a ledger may have run on only by its log servers.

**The fix.** An export says whether its ledger is embedded, and `init` treats that one like a cluster without Kafka. `serve`
[cannot tell a replacement from a copy](../what-cannot-be-told-apart.md#a-copy-or-a-replacement), so that part stays open.

**Its cost.** Such a copy needs `--accept-missing-events`. Its wait for retries was undone, as it slowed every copy. So a
cluster that replaces such a ledger from a plain export can run a retry twice, as with `serve`. Older exports pass as before.

**The test.** `init_takes_the_tables_of_an_embedded_ledger_that_has_not_ended_only_with_a_flag`. It was seen to fail without the fix.
