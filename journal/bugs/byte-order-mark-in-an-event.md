# An event with a byte-order mark was rejected without a hint

**Found by** the project's own list of known issues.

**How it showed.** The first event of a file that was saved on Windows was `malformed`, with "expected value at line 1
column 1".

**Cause.** Only the CSV reader knew the mark.

**Fix.** A JSON stream drops the mark. A custom codec still gets every byte, since its format may be binary, or may
forbid the mark as Tallyway's does. If it refuses the event, the detail names the mark.

**Cost.** One comparison of three bytes for each event.

**Test.** `new_events_are_exact_and_older_ones_keep_their_answers` and `a_byte_order_mark_that_a_codec_refuses_is_named`
in `crates/api/tests/values/exact.rs`.
