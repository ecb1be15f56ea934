# The Python client could not send a `Decimal` or a `UUID`

**Found by** an independent test of values, by a model. It has no script.

**How it showed.** `send` and `read` raised `TypeError`, though the ledger has columns of those types.

**Cause.** They used `json.dumps` with its defaults.

**Fix.** Decimals, UUIDs and times go as text, and enums as their values. A time without a zone is still refused.

**Cost.** None.

**Test.** `test_events_and_keys_may_hold_decimals_uuids_times_and_enums`, which was seen to fail.
