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

**The first fix broke upgrades,** as an independent test of it, by a model, found. Events were rejected if the registry had
lost a schema that the lane remembered (`upgrade_rejects_events_of_a_remembered_schema`). The remembered one now serves
then, with its old mistakes. Compiling results schemas again made an unchanged file look changed
(`balance_is_refused_after_the_upgrade`, `upgrade_cannot_resume_a_resize_with_schemas`), so only a plain and new
`layout apply` does that. Only those scripts test it.
