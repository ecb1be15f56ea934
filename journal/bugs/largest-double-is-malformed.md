# The largest double was `malformed` in JSON

**Found by** an earlier check of JSON numbers, by a model, which left it as a known issue. It has no script.

**How it showed.** An event with `f64::MAX` in plain digits was rejected, as a number that is out of range.

**Cause.** `serde_json` can miss the nearest double by a bit, which here overflows. The exact parser ran only after a success.

**Fix.** It also runs after a failure, if the event is valid JSON and has such a number. Older batches replay as they ran.

**Cost.** A malformed event is scanned twice more.

**Test.** `every_spelling_of_the_largest_double_arrives`, which was seen to fail.
