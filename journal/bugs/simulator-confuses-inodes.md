# A seed of real nodes did not replay, though its digests were equal

**How it showed.** `a_seed_of_real_nodes_replays_exactly_also_with_a_trace` failed now and then at seed 202, on an idle machine. The message printed two equal digests.

**The cause.** The simulated disk kept each file's synced length by inode number alone. A node's memfds are on another device than `/dev/shm`. While the two counters of inodes
passed each other, the fsync of a memfd changed another file's synced length, and a power cut then took other bytes. The failure printed only two of the things that it compared.

**The fix.** Files are known by device and inode. Files without a name are not tracked, since no power cut finds them. A replay that fails now lists everything that differed.

**What it costs.** Nothing.

**The test.** `tools/simulated-os/tests/two_devices.rs` mounts two new file systems, whose first files share a number. Without the fix, a power cut kept 1,024 of 4,096 synced bytes.
