# A lagging registry rejected valid events

**Found by** the project's own list of known issues. Script: `lagging_registry_rejects_valid_events`.

**How it showed.** A registry that took 5 s to hear of a new id made an acknowledged transfer `malformed`.

**Cause.** Its word that it lacked the id counted after 1 s.

**Fix.** A node asks each second, and the word counts only after 45 s without a break. The engine then asks once more,
so an id has about 90 s from its first use, during which `schema_awaited` is raised. That is within the delivery
timeouts of stock producers.

A longer lag still rejects events. No answer of a registry tells a lag from an id that never existed, and waiting for
ever would let one stray record stop a partition.

The script's variant `acks0` lost a batch that was put off, since such a producer never retries. That batch now waits,
unless the waiting batches fill half of a gateway's window, and so would soon hold up other partitions. Its test is in
`crates/engine/tests/lone_replica/put_off.rs`.

**Cost.** A stray record whose id is below 2^24 holds its partition, or its producer, for about 90 s in place of 1 s.

**Test.** `an_id_counts_as_missing_only_once_the_registry_has_denied_it_for_long` in `crates/runtime/src/schemas.rs`.
