# A rare kind of event was in no sample

**Who found it.** An independent test of deploys, by a model. Its script is `rare_event_is_in_no_sample`.

**How it showed.** Version 2 dropped a variant that clients still sent, and was activated. Either those events were as long as the common ones, or the node was killed just after the checkpoint that covered them.

**The cause.** Samples were chosen only by an event's place and length, and saved after the checkpoint.

**The fix.** Each event is skimmed for its members' names and for values that could be variants, and the first with a new one is kept. A member with over 64 values counts as free text. A checkpoint waits up to 3 s for samples of a new kind or length to be saved.

Watching serde's calls would name variants exactly, but sees nothing of a codec with its own parser. A binary format of the application's own is still told apart only by its first byte and its length.

An independent test of this fix, by a model, broke its first form (`rare_event_after_larger_ones_is_in_no_sample`). With events of 8 KiB, the first 64 values of a text id used up the room. Samples of the members with the most values are now dropped first.

**What it costs.** This is on every event's path: one pass over its bytes where it is declared, and one where it is applied unless its codec packs it. A node holds up to 4 MiB more of samples, and 260 KiB for each stream.

The pass looks up every member, so it is most of why [events of 406 fields take 1.7 to 1.9 times the CPU](../runs/smaller-fixes-of-0.2.md#protobuf-and-avro). In `perf` profiles of 100,000 such events, one in Avro and one in Protobuf, `Kinds::vacancy_for` and its caller took 34% and 30% of the node's CPU, or about 6 µs an event. Decoding and parsing took about as long as at 1421f433. The machine was busy, and no build without the pass was timed.

**The test.** `a_rare_kind_of_event_is_tried_even_after_a_kill_at_its_checkpoint`, and the tests in `runtime/src/samples`. The script leaves timers that now refuse the version by themselves, so it proves less than these.
