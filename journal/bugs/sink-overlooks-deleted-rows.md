# The sink overlooked rows that another session deleted

**Found by** reasoning, when [the rule for foreign keys](../sink-as-a-replica.md#foreign-keys) was built.

**How it showed.** After the owner's `DELETE`, or a cascade whose key was gone by the next look, the copy lacked rows and counted as current.

**Cause.** The sink never looked at rows that the ledger did not change.

**Fix.** The progress has each table's number of rows, from the snapshot and the feed. [A second session counts the copy's](../sink-checks-its-copy.md#whether-others-have-changed-the-copy).
While they differ, `current_to` stands still, and the alert names the table. An `UPDATE` is still overlooked.

**Cost.** A second connection, which scans for a hundredth of the time.

**Test.** `the_sink_tells_of_rows_that_another_session_deleted`.
