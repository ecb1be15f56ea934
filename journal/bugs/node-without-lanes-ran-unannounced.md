# A node without lanes answered clients while the store said that no lane need wait for it

**How it showed.** A test of [one old lane](old-lane-without-a-witness.md) had been made to wait until its witness had deposed, though that node had answered a transfer already.

**The cause.** A replica with lanes reads nothing until it has deposed. One without lanes ran at once, and deposed only when every lane had told it its history. If it reached no log server, that was never.
Until then the store called it idle. So had it died as the only witness of batches that old disks lack, the lanes would have gone on without it, in a second history. That outcome was only reasoned.

**The fix.** Such a replica deposes before it starts, and names no timeline yet.

**What it costs.** One more write to the store at its start.

**The test.** `a_node_without_lanes_deposes_though_it_reaches_no_log_server`, which failed without the fix. `the_disk_of_a_node_without_lanes_is_a_witness_too` no longer waits for the deposition.
