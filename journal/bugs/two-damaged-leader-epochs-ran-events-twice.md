# Events ran again after two batches were damaged to claim the same leader epoch

**How it showed.** The last two batches that had run were both given the next leader's epoch, and their broker crashed and believed it. Both ran again. One batch was enough for a position of the earlier release, which has no trail.

**The cause.** The leader says that the reader's epoch has ended before those batches. The reader [doubted that](high-leader-epoch-ran-an-event-twice.md) only if the last of them still had its own epoch,
since a producer that repeats a lost tail leaves the same log as this damage does.

**The fix.** A source that is fsynced loses no tail unless Kafka has broken its promise, so there that likeness need not be spared. The partition is held as `source_damaged` if the newest batch of the trail is still at its offset,
with its checksum, and the leader would send the reader back before it. Going back would run that batch again, whatever the cause. Without a trail, any batch at the last offset that was read holds it. A healthy copy ends the hold.

**What it costs.** If a synced source really loses its tail, and the last batch is sent again to the very same offset, the partition is held, until the topic is replaced. The same goes for any lost tail that has been refilled before a node looks,
in a partition that has had no record since the upgrade, or since a start from the earlier release's export. Running the nodes with `allow_event_loss_on_power_cut` for a moment ends that hold.

**Sources that may lose their tail.** With `allow_event_loss_on_power_cut`, a lost tail and its producer's retries leave the same log as the damage, so at first neither was held. But they need not be told apart: in both, going back runs a batch twice.
Such a source is now held too, if its trail knows the batch. `two_damaged_leader_epochs_repeat_events` showed that, and the test is `nor_do_they_run_again_in_a_source_that_may_lose_its_tail`.
The cost is a hold, until the topic is replaced, after a power cut that takes several batches of which the last is sent again to its very offset. Reading on behind it was rejected, as the batches before it may be new.

**What is left.** In such a source, a position of the earliest builds has no trail. Holding it would hold every refilled tail, and leave no way out.

**The test.** `the_last_batches_do_not_run_again_though_all_of_them_claim_a_later_leader_epoch` in `believed_epochs.rs`, which failed without the fix.

**The attack.** By reading, the new hold needs a leader that denies records which were read, so no election, marker, compaction or idleness brings it on, with or without a trail.
It did strike `init --start export-skipping-lost` from an older export, if producers refilled the accepted loss before a node looked. `init` now asks where that epoch ends, and starts there.
A tail that was refilled even before `init` is still held, as nothing tells it from damage. `a_lost_tail_that_a_start_from_an_older_export_has_accepted_may_be_refilled` failed without that, and also shows the way out of the hold.
