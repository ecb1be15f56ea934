# A union's record changed its shape when a branch was added

**Found by** an independent test of schemas, by a model. Script: `avro_union_changes_shape_with_a_branch`.

**How it showed.** A discount of 15% was applied as 0% once its producer had added `Voucher` to `["null", Discount]`.

**Cause.** One of several records was wrapped in an object with its name, as serde spells a variant. A struct took that
wrapper for an unknown field.

**Fix.** The decoded event notes each union's record, and the deserializer gives a struct or an enum the shape that it
asks for. Simply unwrapping would have read a voucher as a discount of 0%, so a struct must match the record by name, or
by its fields. Where serde buffers the value, or a custom codec reads JSON, the type is unknown. There the event is
parsed again with nonsense in the branch, and is `malformed` if that shows that the branch was dropped. Digests for
`once_per_id` leave the notes out, so that a repeat across the upgrade does not differ.

**Cost.** A decoded event on a stream with `once_per_id` is walked once more. A branch that is read without a type takes
up to two more parses of its event, for at most 16 branches.

**Test.** `crates/registry/tests/confluent/avro.rs`.
