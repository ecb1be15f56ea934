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

**Cost.** A nested message with unknown fields is read at least twice. Java's is refused if those fields are just a sibling's.

**Test.** Four in `crates/registry/tests/confluent/protobuf.rs`, from `an_index_that_only_gos_counting_allows_names_gos_message`
on. All were seen to fail.
