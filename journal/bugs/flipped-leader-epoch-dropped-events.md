# One flipped bit in a batch's leader epoch dropped events

**How it showed.** With one batch's epoch too low on the broker's disk, 10 of 101 acknowledged events got no result. With it too high, 80 did. There was no alert.

**The cause.** Kafka's checksum leaves that field out, and the nodes order records by it. So the batch, or all those after it, looked as if they had been read. Only an epoch above the leader's was noticed.

**The fix.** A fetch is checked against the leader's own record of where each epoch ends, and stops before a batch that lies outside its epoch. That is then a damaged batch like any other.
This includes a batch that claims the epoch just before its own, which would have run a second time under another leader. A broker that has crashed rebuilds its record from the damaged log,
so the reader also holds a partition where the epoch falls from one batch to the next.

**What it costs.** One or two more round trips for a fetch that brings records of an earlier leader, or the first of a new one, and none otherwise. This was not timed.
If the broker has rebuilt its record, the hold can begin at a healthy batch before the damaged one, and the way out is another replica or a new topic.

**The test.** `a_wrong_leader_epoch_that_some_leader_has_had_neither_drops_nor_repeats_a_record`.

**The attack.** It broke the way out. If a broker that had crashed rebuilt its record around a batch whose epoch was too high, the node ran that batch and was held at the next.
On a healthy copy it then passed over the rest of the true epoch: 2 of 5 events never ran. Now a lone batch of a new epoch is held too if a lower epoch follows it, which can take one more fetch.
`a_leader_epoch_that_is_too_high_drops_nothing_though_the_broker_believes_it` failed before that. With this change, two minutes of elections, restarts and trimming under load held nothing.

**The last batch.** If the rebuilt record believed a damaged batch that was the last of its partition, no later batch gave it away, and it ran a second time. A position now [names its newest batch](restored-kafka-skipped-new-events.md),
and a batch with that offset and checksum counts as read, whatever its epoch. `a_last_batch_whose_leader_epoch_is_damaged_after_it_was_read_does_not_run_again` shows it.
It still ran twice if one replica ordered it from a healthy copy while the other, which had not heard of that yet, read it from the damaged one. Now that other replica drops what it has read, and starts again from what was ordered.
`a_batch_that_a_sibling_has_ordered_is_not_ordered_again_from_a_copy_with_a_later_leader_epoch` and the end of the test above failed before that. The race was not staged with whole nodes.

**A second attack.** If the damaged batch is the last but one of its epoch, and claims the next, it looks just like a healthy batch before one that is too low. So it runs, and the next is held.
That hold [used to stay on a healthy copy](high-leader-epoch-held-a-healthy-copy.md). Holding the earlier batch too would have `skip-input` give up a healthy batch wherever the later one is the damaged one.
