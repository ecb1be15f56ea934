# An id that is used again with other values

**The problem.** Under `once_per_id`, $999 under the id of a $100 transfer answered `applied`, with `repeat` and
`body_differs`. A client that checks only `status` believed that $999 had moved. [The first design](once-per-id.md) chose that,
because it compared bytes: a retry that was serialized differently would have been told that it failed, and its sender would
pay again. So the rejection needs a comparison of values, which no honest retry can fail.

| what an id's row keeps | why not, or why |
| --- | --- |
| A digest of the parsed event | Events need not be `Serialize`, and a deploy that adds a field would change it. |
| One digest of the JSON's values | A retry with another `sent_at` or `attempt`, which the application never reads, would be rejected. |
| One digest of the members that the event's type reads | Receipts hash the row. A build that only added a field to a shared struct would disagree with the running one, and could not replay a backup. |
| The first event itself | About 150 bytes more for each id. |
| **A digest of the values, one of the packed event, and one of each top-level member** | Chosen. The row depends on the event alone, and the stream's type counts only in a comparison. |

There are three answers. The same values get the first outcome. Values that differ only in what the stream does not read, or as
serializers differ (a zero that Protobuf fills in, `"1.50"` for `1.5`), get it with `body_differs`, as before. Anything else is
`id_reused`. The record's key counts if the event looks at it. Its time and headers never do, as an honest retry changes those.

The table could not gain a column, since an application's fingerprint covers them. So the members' digests lead `fields`, as
the member `~`. Rows of format 1 have only a hash of bytes, and are never said to be reused.

**A wrong guess.** Taking every zero member for absent made `{"Account":0}` equal `{"Cell":0}`. Six of 40 seeds of the engine's
simulator found that. An object's only member now always counts by its name.

**Cost.** Declaring parses such an event once more, which has not been timed. An id takes 8 more bytes for each member. Two
different events pass for the same once in two billion, and for alike once in 16 million.

**What is left.** Members that are ignored deeper down, or by an enum or a custom codec that packs its input as it is, count as
values. Serde does not name those. [A later change](finding-the-first-outcome.md) asks the type itself.

**Tests.** `crates/api/tests/once`, from `an_id_is_rejected_as_reused_only_if_a_value_that_the_stream_reads_differs` on. Seven were seen
to fail, and the two that pin what must not change passed before too.
