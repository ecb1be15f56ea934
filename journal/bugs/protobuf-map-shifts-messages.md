# A Protobuf map made one nested message pass for another

**Found by** an independent test of schemas, by a model. Script: `protobuf_map_shifts_nested_messages`.

**How it showed.** A `Pull` was decoded as a `Push`, and applied with payer and payee swapped. Results named the wrong
message too.

**Cause.** Confluent's indexes count the messages that the text declares. We also counted the entry type that the parser
adds for each `map` field.

**Fix.** Added entries come after all declared messages. Lanes remember compiled schemas, so the stored form now has a
version, and a schema of the earlier one is looked up again for new batches. A file that is only an `import public` now
stands for the file that it imports.

**Cost.** After the upgrade, each schema id needs the registry once more, and a results schema needs `layout apply`.

**Test.** `crates/registry/tests/confluent/protobuf.rs`, and the test in `crates/engine/src/schemas/gate.rs`.
