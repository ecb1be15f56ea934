# Go's message indexes were read as Java's

**Found by** an independent test of [an earlier fix](protobuf-map-shifts-messages.md), by a model. Script:
`go_serializers_nested_message_is_another`.

**How it showed.** A message that is nested after a `map` field was read as the next one, and the last as the map's entry.
Release 0.2.0 read these records rightly.

**Cause.** Confluent's Go serializer counts a map's entry type among the nested messages. We counted only as Java's does.

**Fix.** Unless a record fits Java's message exactly, it is also read as each message that Go could mean. It is taken as
Go's if that is the only reading. It is `malformed`, with the remedy, if Go's fits better and there is another reading.

**What is left.** A record that fits both exactly is still read as Java's, so the script still fails.
[Those cannot be told apart](../what-cannot-be-told-apart.md#protobufs-message-indexes).

**A second attempt failed.** A model read Confluent's Go and Java code for other evidence, and ran neither.

| evidence | why it does not tell |
| --- | --- |
| How the indexes are encoded | Both write a count and the indexes as zigzag varints, and one zero for the first message. |
| The registered text | Go prints its file as `.proto` text. Java uses such a text's id with `use.latest.version`. A text that spells out the map's entry is already read rightly for both. |
| The subject | By default both name it after the topic. A record has only an id, which one file's messages and subjects share. |
| Which reading is a valid event | In both scripts, both readings are valid transfers. |
| The client's name in `ApiVersions` | It names the Kafka library, not the serializer. An outside Kafka or a mirror does not pass it on. |

In the Go script's schema, Java's `Refund` from 2 to 1 has the very bytes of Go's `Pay` from 1 to 2.

**Cost.** A nested message with unknown fields is read at least twice. Java's is refused if those fields are just a sibling's.

**Test.** Four in `crates/registry/tests/confluent/protobuf.rs`, from `an_index_that_only_gos_counting_allows_names_gos_message`
on. All were seen to fail.
