# A replay could wait for ever to hear that it had reached its lane's end

**How it showed.** Only by reading. A replica appends the [receipts](replay-changes-results.md) that it misses once its search has reached the lane's end. Suppose that it has searched every record without being told that this was the end,
as a server that is not current does not say so. It goes back for the batches, runs out of room, and searches on from the same place. Without a sibling, no new record would ever come.

**The cause.** The reader kept its stream when the replica turned away from the records that it had yet to hand over. A stream tells of the end only once, and had done so with those.

**The fix.** The reader opens a new stream whenever it drops records.

**What it costs.** Nothing, as the replica nearly always turned to another offset, which took a new stream already.

**The test.** None, as we found no way to have a real server leave out the end every time.

**The attack.** Reading found nothing. A test with made-up answers would need the reader parted from its witnesses, which was not done.
