# An independent review of the Kafka and file edges

An independent review read the sources, the publisher, trimming, `init`, the exports and their cures, and then attacked a
running cluster. The recipes that had shown the original bugs no longer did: 10,011 of 10,011 events around an odd batch got results, so
did 49 of 49 beside a steady foreign writer, and none of 50 HTTP clients got another event's answer from forged tickets. The review found four
other bugs. Each has a test on a real broker that failed before its fix.

## A results topic that refused a batch stopped every node

An administrator turned on compaction for `transfers.results`, and a producer then sent four bytes of junk. The result of a malformed event has
no key, Kafka refused it, and both replicas exited. A lower `max.message.bytes` or a lost ACL took the same path. The runbooks said that
the nodes would go on.

**How it got past the tests.** They changed the settings of sources under a running node, and never those of a results topic. Sources had been
taught to hold a partition on any refusal, and nobody looked for that relative in the publisher.

Such a refusal now raises `results_refused` (a25d8b6). The partition is tried once a second, and its results wait in the checkpoints as in a hold. Making
it a real hold lost, because a hold asks the operator for a count, and here the count is known.

## Skipped events could run after all

`skip-input` moves a position's offset and keeps its leader epoch. If a later leader had written the skipped batch, that epoch ended before the
offset. At the next restart the broker therefore reported a lost tail, and sent the reader back. If the batch was readable by then, say from
another replica, its events ran, although the operator had been told to resend them. So they ran twice.

**How it got past the tests.** Every test of a skip ran under the first leader, and none mended the batch afterwards.

A fetch from the end of a skip now names the decision's leader epoch (b4ad1c4). Putting that epoch into the position would have been simpler, and wrong:
good records after the skip may be of an older epoch, and would have been dropped as already ordered. The command also no longer says "safe
to resend" before the hold has ended, since a decision gives up only what is still unreadable.

## A base offset that was too low lost events, or misnumbered them

No checksum covers a batch's base offset. With a batch of offsets 5 to 7 stored as 4 to 6, the ledger dropped its first event, ran the other
two under wrong offsets, and reported a gap at 7. Resending "the event without a result" would then have doubled one and lost another.
With a still lower offset the broker passed over the batch, and all three were lost, though other replicas had them.

**How it got past the tests.** The authors knew, and the test moved the offset only upwards.

| option (reasoned) | verdict |
| --- | --- |
| Hold at every gap | A topic that was once compacted would need thousands of decisions. |
| Remember that the last fetch ended between two batches | A restart forgets it, and `skip-input` could not confirm the hold. |
| **Fetch from just before the doubtful place** | Chosen (58f81f0, bc08a4a). It costs a few round trips, and only at a gap, or in mid-batch where the next batch does not join up. |

The first three versions of that failed the test. Kafka 4 finds a batch by base offsets alone, so the misplaced batch answered for its own false
offset, and hid the batch before it. The look now goes back in growing steps.

It proves nothing if the batch before is trimmed, or if a batch that the broker passes over begins a segment. That still shows as a gap, with its alert.
On a partition that a broker had really compacted, all 195 remaining records got results, and none of 70 probes found a false hold.

## An outage of Kafka made every node unready

Posted events need no Kafka, but `/readyz` failed on all nodes as soon as one partition lacked its brokers. Kubernetes would then have sent clients
nowhere. The test of that outage spoke to a node directly. The outage is now the alert `kafka_unavailable` (89aad52). A node that has not reached Kafka
since it loaded its checkpoint stays unready, or a rolling restart with a wrong `brokers` would go through every node.

## Two holes that were closed afterwards

**Files of two exports could be mixed,** if their row counts were equal, and a changed digit went unnoticed. Exports had no checksums, because people edit
them. `snapshot.json` now has one for each table, and a person who edits a table deletes its entry (b448519). A flag that skips the check lost, since it would
skip it for every table, and stay in scripts. The checksum is XXH3, as elsewhere in the ledger. It guards against accidents only.

**Two ledgers could be created on the same topics** while neither had published. `init` now labels each results topic with its checkpoint store's random mark, as it
does the sources, and refuses a topic with another mark (bf6bd84). The label is part of the topic's creation, so only one of two racing `init`s gets it.
A first record in the topic lost, because every consumer would meet it. `init` still cannot tell a second ledger from a store that was emptied on purpose,
so the error says to delete the results topics in that case.

A results topic that somebody else created is labelled afterwards. That needs `AlterConfigs`, two `init`s in the same moment can both pass, and a tool that
manages topics may take the label off again. [The first two are cured since](not-promised.md).

## What is left

- An unsafe topic setting stops a node that reloads a checkpoint, and not only one that starts.
- The test `cluster::reads_and_events_over_many_large_rows` peaked at 958, 959 and 1,018 MiB against its bound of 1,024, on an overloaded machine.
  An earlier run of that suite failed, and its message was not kept. This margin is the likely cause, and is not cured.
- The remains that [foreign-results](foreign-results.md#what-remains) lists, and a stored batch of over 256 MiB, which raises no alert of its own.

The advice to trim an inherited source up to the consumer group's offsets was unsafe too. Those are ahead of the checkpoint that starting over needs.

## Wrong guesses

We expected trimming to be the weak spot. We found no way to make it delete an unordered record: it goes by complete checkpoints, checks the
topic's id, and stops where a leader epoch ends. We also expected an export to lose the `--start` of a stream that a new version adds, but the
manifest carries it.
