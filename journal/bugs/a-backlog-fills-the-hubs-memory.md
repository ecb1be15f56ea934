# An ordinary backlog took the hub to twice its memory

**How it showed.** An independent test of the scheduler sent transfers from librdkafka, in its default batches, to eight shards of 512 MiB.
Shard 0 took 1,127 MiB. Another posted events of 500 small rows to four shards, and both replicas of shard 0 took about 900.

**Cause.** The hub kept the whole frames of ten epochs and eight spare ones. It judged them by their rows alone, and allowed 256 bytes
a key whatever the memory was. It took in further epochs by their events' bytes, though a key costs ten times its length in a frame.

**Fix.** Frames tell what they have allocated. Beyond its room the hub keeps only a finished epoch's last rows, and frees spare frames.
It counts keys when it takes in an epoch, and lanes size their batches for its room. The two cases now take 393 and 332 MiB.

**Cost.** See [the design](../the-receivers-room.md).

**Test.** `a_backlog_of_small_events_in_producers_batches_fits`, in `crates/config/tests/memory`.
