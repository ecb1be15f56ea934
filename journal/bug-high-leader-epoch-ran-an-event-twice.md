# An event ran again after damage to its batch's leader epoch

**How it showed.** Three batches had run, and the source's leader then changed. The second batch was damaged to claim the new epoch, and a broker that had crashed believed it. Its event got a second result.

**The cause.** The broker said that the old epoch ended before that batch, which looks like a lost tail, so the reader went back. The [earlier fixes](bug-flipped-leader-epoch-dropped-events.md) recognise only the newest batch that was read, or
a batch that two lower ones follow.

**The fix.** If a leader says on a new connection that the log differs before the newest batch that was read, and still has that batch under the same epoch, the partition is held as `source_damaged`. A healthy copy ends the hold.

**What it costs.** One more fetch of one batch after a lost tail.

**What is left.** By reading, the batch can still run twice if one replica orders it and its successor from a healthy copy, while the other, which has not heard of that yet, reads it from the damaged one. That was not staged.
It also can if the successor is no landmark, as after compaction.

**The test.** `a_last_batch_but_one_whose_leader_epoch_is_damaged_after_it_was_read_does_not_run_again`, which failed without the fix.
