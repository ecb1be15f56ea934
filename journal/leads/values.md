# Leads about values, readers and the sink

| lead | what came of it |
| --- | --- |
| Go's serializer names a nested Protobuf message otherwise than Java's | [Fixed](../bugs/gos-message-indexes.md) where the index or the fields differ. Otherwise [impossible](../what-cannot-be-told-apart.md#protobufs-message-indexes) without rejecting Java's valid events. |
| Events are `malformed` with only an `import public`, a name beyond ASCII, a long unread decimal, or a record that two references inline | Fixed earlier. Each has a test in `crates/registry/tests/confluent`. |
| A backlog of wide Protobuf events is partly rejected | [Fixed](../bugs/backlog-rejects-wide-events.md). |
| Valid events are rejected after 64 schema ids in their batch | [Fixed](../bugs/many-schemas-reject-events.md). |
| `verify` calls a right answer to a Protobuf event a broken contract | [It now says that it cannot judge](../bugs/verify-blames-schemas.md). |
| Ids are looked up only in the registry's default context | Not a bug for one context, which the `url` can name. That was read in Confluent's source, and not run. Several contexts in one ledger: not begun, as the log knows a schema by its id alone. |
| An id that only another lane knows needs the registry | Not a bug. Such an event waits, and no restart or replay needs the registry. The manual now says so. |
| A row of totals is loaded | [Fixed earlier](../bugs/stray-rows-in-starting-tables.md). |
| No URL reaches an empty key | [Fixed](../bugs/empty-key-has-no-url.md). |
| The Python client refuses a `Decimal` or a `UUID` | [Fixed](../bugs/python-client-refuses-decimals.md). |
| Samples hold impossible rows, and chains of `get_many` keep guessed rows | Not begun. |
| A feed on millions of expiring rows stalls the ledger | Not begun. |
| Markers are not wrapped with `schemas = true` | Not changed. They have the documented form, on which readers of 0.2.0 rely. The manual now gives the converter's setting. |
| The sink ends if its schema is dropped | Fixed earlier, and tested by `the_sink_touches_only_its_own_tables`. |
| The sink ends behind a pooler in transaction mode, or in a LATIN1 database | Not bugs. Its lock needs a session, and such a database cannot hold the text. The manual names both. |
| The sink ends when rows trade a value under foreign keys | [Fixed](../bugs/sink-ends-at-a-foreign-key.md). |
| The sink ends at a foreign key between its tables | [Fixed](../bugs/sink-writes-parents-too-early.md). |
| A key's action deletes or changes rows that the ledger keeps, or `RESTRICT` ends the sink | [Fixed](../bugs/sink-lets-keys-act-on-the-ledgers-rows.md). |
| The sink dropped keys that had not acted, and lost their actions | [Fixed](../bugs/sink-blames-innocent-keys.md). |
| The sink's order of deletes misled a trigger, and ended it | [Fixed](../bugs/sink-reorders-deletes.md). |
| A `NOT VALID` key got an orphan from the sink | [Fixed](../bugs/sink-skips-an-unvalidated-key.md). |
| Under repeatable read, a user's new row missed the sink's cascade | [Fixed](../bugs/sink-takes-the-default-isolation.md). |
| An inherited key deleted rows of the sink's copy | [Fixed](../bugs/sink-overlooks-some-keys.md). |
| A user's own delete cascades into the copy, or a key of mixed columns ends the sink | [Open](../bugs/sink-overlooks-some-keys.md). |
| A table that returns to the feed overwrites a user's column | [Fixed](../bugs/sink-forgets-a-departed-table.md). |
| A reload empties an inheriting table, or overwrites a user's column | [Fixed](../bugs/sink-overwrites-heirs-and-namesakes.md). |
| A freshly loaded sink gets 410 | Fixed earlier, by reading: it searches from the oldest record, or loads again. Not run with foreign records. |
| A JSON number near the largest `f64` is `malformed` | [Fixed](../bugs/largest-double-is-malformed.md). |
| Huge Parquet pages take much memory | No fix was tried, as the library decompresses a page whole. It now has an expected failure. |
| A registry gets no grace for ten minutes after a rejection | [The wait now grows back](../bugs/an-unknown-schema-id-holds-its-partition-again-and-again.md). All of it at once was tried before, and stalled partitions. |
| A result whose schema lacks a field is published without it | [Impossible](../bugs/schemas-drop-members.md): the schema has no place for it. A header has the whole value. |
| A cut copy of an exported CSV file loads | [Impossible](../what-cannot-be-told-apart.md#a-cut-copy-of-a-csv-file). It keeps its expected failure. |
| Results from before a restart wait for the checkpoint store | Not begun: it needs copies that outlast the process, which is a new stored format. It has an expected failure. |
| Results wait behind a stuck high watermark | [Fixed earlier](../bugs/results-waited-though-kafka-ran.md), unless the broker has forgotten the producer. That now has an expected failure. |
| Enqueued events show as decades overdue after a load | [Fixed](../bugs/loaded-events-are-decades-overdue.md). |
| Three rare kinds of event that 0.2.0 applied are `malformed` | [One is fixed, and two have upgrade steps](../bugs/rare-schemas-became-malformed.md). |
