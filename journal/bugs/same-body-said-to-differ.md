# The same bytes were said to differ

**Found by** an independent test of suspected bugs, by a model. Script: `same_body_is_said_to_differ`.

**How it showed.** With a custom codec, a registry and `once_per_id`, a repeat got `"body_differs":true` after a version
had fixed a panic in `declare`.

**Cause.** The digest of an event that could not be declared was taken without first turning its fields into JSON.

**Fix.** Both paths now share one function that parses the event.

**Cost.** None.

**Test.** `a_decoded_event_has_one_digest_whether_or_not_it_can_be_declared` in `crates/api/tests/values/exact.rs`.
