# Look-ups of small rows took the hub to three times its memory

**How it showed.** An independent test of the scheduler had 100 KB of tables, and a backlog of events that each looked up a row of 1.9 KB.
A node of 512 MiB took 1,548.

**Cause.** An event could leave 2 KB of looked-up or replaced rows in its frame, and nothing counted the sum.

**Fix.** Once a frame has 1 MiB of that, each event may leave only as much as it writes. The node now takes 336 MiB.

**Cost.** See [the design](../the-receivers-room.md).

**Test.** `a_backlog_of_small_look_ups_fits`, in `crates/config/tests/memory`.
