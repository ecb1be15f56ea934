# A JSON number reached a decimal through a double

**Found by** an independent test of values in events, by a model. Script: `long_json_number_is_rounded`,
`short_json_number_is_no_decimal`.

**How it showed.** 19.990000000000000001 was applied as 19.99, and 0.5 was `malformed` for a `Decimal<18>`.

**Cause.** The decimal saw only serde_json's double. It guarded against rounding by limiting its own units to 15 digits,
which says nothing about the digits that were sent.

**Fix.** If a decimal meets a double, and the event has a long number, the event is parsed again with each double's text
at hand (`api/src/numbers.rs`). serde_json's `RawValue` would not work under `tag`, `flatten` or `untagged`, and its
feature `arbitrary_precision` breaks floats there for the whole application. Two different numbers in one event that
share a double cannot be told apart, so that event is `malformed`.

**Cost.** Each parse sets and reads a thread-local flag. An event whose decimals are fractional JSON numbers is scanned
once more, and is parsed twice if one of its numbers has an exponent or over 15 characters.

**Test.** `a_json_number_is_read_from_its_text` and `new_events_are_exact_and_older_ones_keep_their_answers` in
`crates/api/tests/values/exact.rs`.
