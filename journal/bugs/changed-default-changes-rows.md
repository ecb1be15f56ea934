# A build with another default changed stored rows

**Who found it.** An independent test of deploys, by a model. Its script is `changed_default_changes_stored_rows`.

**How it showed.** A later build of one version had 500 for 100 as the `#[serde(default)]` of an added column. After a plain rollout every older row had the new value, with no event and no record in the change feed.

**The cause.** Old rows are not rewritten, and nothing that identifies a version covers a default's value.

**The fix.** For each table with defaults, the ledger records one stored row, and a digest of what the version reads from it when it is cut after each column. A node or an export whose build reads something else searches the table for a row of that width, and refuses if there is one.

A hash of the defaults in the identity was the first idea. It would refuse a healthy build that changes a default on which no row relies. A made-up row in place of a stored one would miss every type that validates its values.

A ledger of 0.2.0 has no record, so its first node's defaults are believed.

**What it costs.** One more document is read at each start of a replica. A build that changes a default reads that table once. One row of each such table stays in the store after it is deleted. No event's path changes.

**The test.** `a_build_is_refused_if_its_default_would_change_a_stored_row`.
