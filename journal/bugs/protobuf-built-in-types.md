# A value of one of Google's common types was taken for unsent

**Found by** an independent test of schemas, by a model. Script: `protobuf_builtin_enum_is_dropped`.

**How it showed.** An order for `FRIDAY` was applied for every day, and one with a `PostalAddress` was `malformed`.

**Cause.** Only some of the types that Confluent has built in were known, and a number of an unknown type was skipped.

**Fix.** All those types are known, apart from the descriptors. A number of an undefined type reaches the event as a
number. Bytes no longer fill a struct, which serde did with one byte for each field.

**Cost.** Compiling a schema parses a few KiB more.

**Test.** `generated_messages_are_read_as_googles_library_wrote_them`, whose messages Google's library wrote with every
built-in type, and `a_value_of_an_undefined_type_is_never_taken_for_unsent_or_for_fields`, in
`crates/registry/tests/confluent/protobuf.rs`.
