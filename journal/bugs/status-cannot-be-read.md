# A node's status could not be read

**How it showed.** Seed 72 of `simulate-cluster --change-lanes` failed, because a node's `/v1/status` had `null` in place of a number. `status` and the commands that wait for nodes would take such a node for one that does not answer.

**The cause.** A hot key's share is its hits divided by the sampled events, and both fade by halves. An event that declared one key many times counted that often.
So the events could fade to none while hits were left, and JSON has no number for that share. The share could also pass 1.

**The fix.** A key counts once for each event.

**What it costs.** Nothing.

**The test.** `a_key_counts_once_for_each_event` in `crates/runtime/src/metrics/hot_keys.rs`, and that seed in the suite `real_nodes`.
