# `results release` reported success, and the same hold came back

**How it showed.** Another writer used the ledger's producer id with sequence 0, and a follower that remembered the ledger's earlier batches took over. Four releases each ended with 0, and the next result was never published.

**The cause.** The release continued that writer's sequence, so the broker took the next batch for a repeat of an older one. The command did not look at what came of its decision.

**The fix.** A release after another writer begins a new producer epoch, in which the broker remembers nothing. That is safe there, because every replica is held at that writer's batch until it has the release.
It would not be for the hold "Kafka keeps refusing", where a restarted replica may still write under the old epoch. So the command now looks again after 2 s, and fails with the way out if that hold stands.

**What it costs.** The command takes 2 s longer.

**The test.** `a_release_after_another_writer_never_continues_a_sequence_that_the_broker_has_seen`. The command's second look has no test.

**The attack.** It was only read, and nothing was found.
