# A result that deserializers refuse had no header

**Found by** an independent test of clients and connectors, by a model. Script:
`unreadable_result_has_no_misfit_header`.

**How it showed.** The id `t-1` was published as an Avro `uuid`, and a rejection without a `required` field of its
proto2 schema.

**Cause.** The compilers took those for a plain string and an optional field.

**Fix.** Both are misfits, so `layout apply` also refuses a results schema that requires a field which a rejection
lacks.

**Cost.** A `uuid` is parsed as it is written.

**Test.** `text_that_is_no_uuid_does_not_fit_one` and `a_value_without_a_required_field_does_not_fit` in
`crates/registry/tests/confluent`.
