# A double in a JSON event could be off in its last bit

**Who found it.** A review of the fixes to values, by a model. Its script is `json_double_is_read_inexactly`.

**How it showed.** 250.28971962616822 reached the application as 250.28971962616825.

**The cause.** `serde_json` finds the nearest double only with its feature `float_roundtrip`. That would also change the
replay of older batches, and no option turns it off at run time.

**The fix.** An event of a new batch in which `serde_json` misses a double is parsed again by `serde_json_lenient`, a
fork that has the feature on.

**What it costs.** One more scan of each event of the built-in JSON codec, and one more dependency.

**The test.** `every_double_arrives_as_it_was_sent`, which failed before.

**What is left.** An application's own codec parses as it likes, and an event type with a `RawValue` keeps the first
reading.
