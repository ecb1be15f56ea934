# Avro's decimals and defaults were misread and miswritten

**Found by** an independent test of schemas, by a model. Script: `avro_result_exceeds_its_precision`,
`avro_default_of_bytes_is_misread`, `decimal_of_another_scale_is_malformed`.

**How it showed.** Nine digits were published in a decimal(8, 2), a default of 0.50 was published as 2.00, and 19.90 in
a decimal(77, 38) was `malformed`.

**Cause.** The compiler dropped the precision, a default was read as an application's value, and the unscaled digits had
to fit 128 bits. The search for the same mistake found that a result's doubles could lose their last bit in
`serde_json`, that its integers beyond 64 bits became doubles, and that Confluent's decimal could not have a negative
scale.

**Fix.** The precision is kept and checked. A default's code points are its bytes. Wide decimals go through
`num-bigint`. A result's numbers are read from their text.

**Cost.** A result with a fractional number is scanned once more.

**Test.** `crates/registry/tests/confluent/avro.rs`.

An independent test of clients found two of these too, with the scripts `result_doubles_change_in_a_schema` and
`protobuf_decimal_of_negative_scale_is_malformed`.
