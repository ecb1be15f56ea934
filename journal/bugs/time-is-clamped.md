# A time out of range was applied as the year 9999

**Found by** an independent test of schemas, by a model. Script: `time_out_of_range_is_clamped`.

**How it showed.** Microseconds in a `timestamp-millis` were applied as 9999-12-31.

**Cause.** Both readers, and the Protobuf writer, used a constructor that clamps.

**Fix.** Such a value stays a number, which a `Timestamp` refuses and an integer takes. In a result it is a misfit.

**Cost.** One comparison for each timestamp.

**Test.** `a_number_that_is_no_time_is_refused_only_as_a_timestamp` and
`a_time_beyond_the_year_9999_is_neither_read_nor_written_as_another` in `crates/registry/tests/confluent`.
