# Where a ledger starts in its sources

**Problem.** At 1909e44, `init` read every source from its first record. The docs and three errors advised an export and a new `init`.
With the old sources, that applied events twice. With a new `topic_prefix`, it left behind every event after the checkpoint.

**How it got past the tests.** No test followed a cure to its end. Those of `--from-store` used a new prefix, and compared only the starting
tables. Tallyway rejects a repeated id, so it would have hidden most of the damage anyway.

| option (reasoned) | verdict |
| --- | --- |
| Start at the latest record by default | It silently drops what producers sent during the outage. |
| Use the export's positions by default | Right for a cure, but surprising for a copy or for edited tables. The error suggests it instead. |
| Take positions from the consumer group | Those are not the positions of any checkpoint. |
| **Refuse to guess, and check the export's positions against the topic's id and offsets** | 10a2b6e. |

The positions keep their leader epochs, so a source that lost its tail is treated as after any restart. They are checked before the
tables are loaded, to fail early, and again afterwards, because a copy from a running ledger may have moved on to a newer checkpoint.

Three choices were not enough. If one of three topics is recreated, `export` is refused, `earliest` repeats the other two, and `latest`
drops their backlog. That is the very case for which the cure is advised, so `export-skipping-lost` resumes whatever can be resumed.

Used results topics are still refused, though a publisher could step over their records. That refusal is all that keeps a second live ledger
off the first one's topics. And events after the checkpoint run again, so one topic would hold two results for them. Deleting the topics
also stops any old node that was overlooked.

**What catches its kind.** `examples/bank/tests/starting_over.rs` follows the documented steps with an application that has no ids, and
checks the balances: after an export, a copy of a store, added partitions, deleted records and a recreated topic.

**Cured later.** An export now [replays the order log](lost-topics.md), and publishes what the old ledger had not. And `--start earliest` had only warned
before it applied records that the export included. No test passed it with an export. It is now refused, and that test tries it.

**A false alarm.** That test once lacked all seven events of an added partition. Its producer had written before the broker knew of the
partition, and had not checked the delivery: with a check, 4 of 12 runs failed there, and none on the balances. It now waits for the partition.
