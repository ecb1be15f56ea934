# SQL rejected valid Avro and Protobuf events

**Found by** an independent test of the connectors, by a model.

**How it showed.** NaN in a field that the procedure does not take made an event `malformed`. So did a second record in a union, and a
timestamp for a `bigint`.

**The cause.** SQL turned the whole record into JSON, without knowing the wanted types.

**The fix.** It asks Rust's deserializer for its inputs, as a struct would. Only those become JSON, so the rules for scalars stay in one
place too.

**The cost.** It needs the fourth rules. The speed was not measured.

**Tests.** `a_value_is_read_by_its_inputs_type` and `a_field_that_is_no_input_is_not_read_but_by_the_third_rules`.
