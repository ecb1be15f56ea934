# Avro schemas that registries accept were unusable

**Found by** an independent test of schemas, by a model. Script: `avro_names_that_java_takes_reject_events`,
`two_versions_of_a_reference_reject_events`.

**How it showed.** Every event was `malformed` if its schema had a hyphen in a namespace, a type without a namespace, an
`error`, or two versions of one reference.

**Cause.** `apache-avro` is stricter about names than Java's library, and references were told apart by subject and
version.

**Fix.** The compiler reads the schema's JSON itself, and checks only what the encoding needs. Keeping the library would
have meant resolving and renaming every name first, which is most of that work. It now serves as the reference in a test
on 3,000 generated schemas. The first reference of each name counts.

**Cost.** None.

**Test.** `crates/registry/tests/confluent/avro.rs`, `generated.rs` and `references.rs`.
