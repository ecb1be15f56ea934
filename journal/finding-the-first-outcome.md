# Finding a retry's first outcome

**The problem.** A retry was `malformed` [if newer code could not parse it](bugs/retry-meets-stricter-code.md), and `id_reused`
[if it differed in a nested member that nothing reads](bugs/ignored-member-makes-a-retry-reused.md). Either way its sender may pay again. Nothing here was timed.

## An event that does not parse has no id

| where the id comes from | verdict |
| --- | --- |
| The earlier version in the binary | A build that drops that version would replay other answers. |
| A member that `once_per_id` names | Applications would be wrong until their authors acted. |
| A second row for each event, by the digest of its values | It doubles the cost of every event, for a rare case. |
| **Up to 16 of the event's own strings and integers, and its key** | Chosen. SQL knows its member. A wrong guess is harmless, since a row counts only if its event had the same values. |

Such an event reads those rows and writes none. Its sequencer does not know which id is right, so the outcome carries it. If an id is in use for other values,
the event stays `malformed`, and its `detail` says what became of that one. An id that the application computes from several members is not found.

## Which members a type ignores

A row must not depend on what the build reads, or a build with one more field could not replay a backup. So a nested event leaves an *outline*, with a name and
a digest for each path. The type is asked only when a retry differs, and only about the paths that differ.

| how to ask | verdict |
| --- | --- |
| Watch for `IgnoredAny` | Under `flatten`, `tag` and `untagged`, serde buffers everything first. |
| Put nonsense there, and see whether it parses | Our first idea, and wrong. An untagged enum falls back to another variant, and a flattened `Option` becomes `None`. Another price would be told `applied`. |
| **Put nonsense there, and compare the errors that were made on the way** | Chosen. Every error is of the deserializer's own type, even one that is swallowed. |

The nonsense is the member twice, once as bytes that are no text. A struct refuses the repetition, and a map or a `serde_json::Value` the bytes. Whenever the
probe cannot tell, the answer is `id_reused`, which now says what became of the first event.

**The cost.** An event without nested objects, and any SQL event, leaves the same row as before. Another is parsed once more for each level, and its row grows by
4/3 of (5 bytes and the name) for each distinct path.
