# Batches without a sequence are refused

**The problem.** librdkafka and `kcat` are not idempotent by default. After pauses of 0.3 s, about 1% of their events ran twice. We had
chosen to accept such producers and warn in the manual. That was wrong, as it made the default unsafe.

| Option | Result |
| --- | --- |
| Only stop provoking the resend. | [Built too.](bugs/a-short-pause-makes-librdkafka-resend.md) A node's death still doubles what was in flight. |
| Recognise a copy by its records' fingerprints. | Not built. Two equal events of one millisecond look like a copy, and it changes a stored table. |
| Refuse every such batch. | Not built. It would break `kcat` in every guide, where `once_per_id` already makes a copy harmless. |
| Refuse where a copy would do harm. | Chosen. |

**Who says that a copy is harmless.** `once_per_id` does. So does `repeats_are_harmless`, for rules such as Tallyway's. In Rust that is in no
fingerprint, so a rebuilt binary rolls forward and back. A SQL ledger stores its text, which the last release could not compile with the new
argument, so `deploy` refuses that until `upgrade finish`.

**`acks=0` is accepted.** Such a client never sends a batch again. It would also take a refusal for success, and lose every event in silence.

**The operator's waiver** is one of the ledger's settings, so that one outdated file cannot decide it, and no node has to restart. It is left out
of the stored record while it is empty. The last release ignores it there, and drops it if it rewrites the record, after which the alert returns.

**What "lately" follows from.** The first plan was a time in each node's Kafka port. But a rolling upgrade restarts every node just before
`upgrade finish`, and would have wiped it. The partitions' tables of producers already hold each connection's last use, in checkpoints too, and
also for batches that the last release took. So a replica reads those when it starts, and then notes each such batch that it judges. The ledger's
time stands still while it is idle, so the 10 minutes run out by the replica's own clock. That errs only towards waiting longer. The order log does
not keep `acks`, so batches with `acks=0` raise the alert too.
