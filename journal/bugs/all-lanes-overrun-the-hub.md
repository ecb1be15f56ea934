# The largest batches of all lanes ended both replicas of the hub, at every start

**How it showed.** An independent test of the limits sent one request of 1 MB, with a compressed batch of 15 MB for each of 32 lanes.
Both replicas of shard 0 passed a limit of 768 MiB, and did again in each replay.

**Cause.** The hub read every lane's work into memory, and then copied it into one frame. Slices bound rows, and not events.

**Fix.** The work stays where it was spilled. Beyond its room, a frame copies each event only while it runs. The hub now takes 264 MiB.

**Cost.** See [the design](../the-receivers-room.md).

**Test.** `the_largest_batches_of_all_lanes_fit_at_the_hub`, in `crates/config/tests/memory`.
