# Eight large events ended both replicas of their rows' owner

**How it showed.** An independent test of the limits sent eight events that each wrote 60 MB under one parent, in eight lanes.
The owner's nodes passed a limit of 768 MiB, and did again in each replay.

**Cause.** The owner read all lanes' returned rows into memory, copied them, and stored them in one step.

**Fix.** Large returns stay where they were spilled, and are stored in steps, between which the shard can flush. A lane spills
such rows as it writes them out. No range saves a checkpoint until the others have stored theirs, since that would bar the flush. The nodes now take 319 MiB.

Large returns also evicted every resident table that had no room for all of them, as a review of the design found. Now only the tables that their epoch may write count.

**Cost.** See [the design](../the-receivers-room.md).

**Test.** `the_largest_events_of_all_lanes_fit_at_one_owner`, in `crates/config/tests/memory`.
