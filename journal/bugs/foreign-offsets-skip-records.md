# A reader with another history's offset skipped records

**Found by** a review of the losses that this journal calls impossible.

**How it showed.** After an output's topic in an outside Kafka was replaced, an HTTP reader at offset 2 without `history` went on with the new topic's third record. A Kafka consumer of one restore was served from the gap of another, or was told "out of range" and jumped to the end.

**The cause.** [Only serving such a reader was weighed, or "out of range"](../leaping-offsets.md#what-cannot-be-fixed), and never an error that resets nothing.

**The fix.** A topic that has replaced another answers 409 to an offset above 0 without `history`. A fetch gets `POLICY_VIOLATION` if its offset lies more than 2^31 deep in a gap, or that far beyond the end.

**What it costs.** Simple HTTP readers of such topics must send `history`. A consumer that seeks to a huge offset to reach the end gets the error too.

**What is left.** Offsets leap by 2^21 a second, so those of two restores that began within 17 minutes pass for each other's.

**Test.** `a_consumer_from_another_restore_gets_an_error_that_neither_serves_nor_moves_it`, which also shows that an offset which was merely lost is served, and `outlast_replaced_topics` in the tests of outputs.
