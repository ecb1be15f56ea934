# Of several events that hung on tracks, only the earliest could be rejected

**How it showed.** `status` named three events of one large group. Rejecting the last one failed, as no node came to it in its replay.

**The cause.** The first held call stopped every track of its group.

**The fix.** A job that meets a held call runs each other track until that is held too, or waits for a row. Nothing comes of their outcomes.

**What it costs.** Nothing, unless a call is held. If the replay runs the group serially, as on a node with fewer cores, the earliest event must still go first, and the refusal now says so.

**The test.** `a_held_event_keeps_no_other_track_from_coming_to_its_own`, in `engine/tests/held_calls.rs`.
