# The user's own topics, and managed services

**The problem.** Tried as a company would, the ledger refused its topic names, dropped its headers, and could not be created under Confluent Cloud's limit on `delete.retention.ms`. Nothing here was timed.

**Names are in the layout.** Copied headers and dead letters are part of checkpoints, which replicas compare. Had each node read them from its own file, a rollout of that file would have halted the ledger.
Names could have stayed in the file, but two sources that swap names would then have passed every check. So all of `[streams]` is recorded, and changes by `layout apply`.

**An event asks for its record's parts.** We considered methods on `Transaction`, but then `id` and `declare` could not use a key. A flag on the stream can be forgotten.
`Event::receive` notes which parts it looks at, and only those travel to the executor. They stay out of `once_per_id`'s digest, since a resend has another time.
A posted event has a time only if its client gives one, which keeps eight bytes an event out of the order log.

**Dead letters are an output,** so they are published once by the code that publishes emitted records. They use one partition, which fits any topic that exists already.

**Results that are off are still made,** and the publisher's shell drops them. That leaves the engine and the receipts alike for all streams, and costs their bytes in three checkpoints.

**Claiming a results topic.**

| option | verdict |
| --- | --- |
| a smaller label, or one in another setting | It needs `AlterConfigs` on topics that others made, and tools that manage topics undo it. |
| a first record | Result *n* would no longer be at offset *n*. |
| a topic of claims | It needs `Create`. |
| a note beside a consumer group's offset | Chosen. Only a generation's leader writes, and Kafka fences it, so one of several racers wins. It lapses after a week, and is only a warning where groups are denied. |

Which sources the ledger created is now noted in the checkpoint store. `a_topic_that_init_cannot_claim_is_refused_with_the_command_that_claims_it` went with the label, as such a topic must now be accepted.

**Forbidden settings** are found with Kafka's dry run of a creation, one setting at a time, so no list of services is built in.

**Telling a mended broker.** No request differs between the two, so the mend now adds a feature to `ApiVersions`, which needs no right. Controllers stay invisible.

**Tiered storage.** A broker whose remote read times out answers with no records and no error. The probe took that for a gap, and the alert advised skipping records that existed.
It now asks where the local log begins, and calls such a partition unreadable until the store answers.
We saw both alerts on Kafka 4.2.2, with a remote store that took 800 ms for each read.

**A claim that only warned.** Without the right to its group, `init` took an empty results topic that another ledger had. Neither ledger loses or repeats a result then, as each counts only its own signed batches.
But a consumer cannot tell their results apart, so it may act on the wrong ledger's. Holding the later ledger's partition was no cure: both read the same source, so their first batches race.
`init` now refuses a topic that it can neither claim nor has created, and names the setting that accepts the risk.

Avro, Protobuf and the schema registry are in [schemas](schemas.md).
