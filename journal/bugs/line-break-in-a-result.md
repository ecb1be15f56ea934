# A line break in one result shifted the answers of its batch

**How it showed.** An application passed a client's JSON on as a `RawValue`. One event had a carriage return as white space, and the Python library gave `OutcomeUnknown` for its whole batch.
A less careful client would have matched each later result with the wrong event.

**The cause.** The code that turns an output into a result assumed JSON as `serde_json` writes it, with no white space and no escaped letters. For the same reason `{ }` made a result that was not JSON,
and `{"status" : 1}` or an escaped name overrode the result's own `status`.

**The fix.** Line breaks in an output become spaces, a blank object counts as empty, and names are compared whatever their spacing and escapes.

**What it costs.** One more pass over each output, which was not timed. Such outputs get other bytes than under the build before, so take a checkpoint before upgrading an application that passes JSON on.

**The test.** `json_that_an_application_passes_on_can_neither_split_nor_forge_a_result`.

**The attack.** The first case was run again. Reading found no other way for a line break into a result, and neither client library splits an answer at any other character.
