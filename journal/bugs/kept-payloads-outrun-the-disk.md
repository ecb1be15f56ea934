# Payloads that are kept for peers outran a slow disk

**How it showed.** Two shards had `memory_mib = 512`, and disks that write 60 MB/s. One batch that only read large rows took a node to 1,505 MiB, and so did each replay. The same burst had passed the bound on overloaded cores with a quick disk.

**The cause.** A thread moves kept payloads to disk, and nothing slowed the engine when that fell behind, whether for want of disk or of a core. Backpressure holds only new epochs, and one epoch can send gigabytes in slices.

**The fix.** The engine's thread takes no input while kept payloads fill twice their share. It still answers for `status`, and can be shut down. The thread that it waits for depends only on the disk, so there is no cycle.
A disk that refuses writes is not waited for, since what fills it may go only after a checkpoint. Payloads then stay in memory. Dropping them was rejected: a peer that has missed one could not get it again.

**What it costs.** Such a burst runs at the disk's speed. A replica whose disk hangs stops once those shares are full, and its sibling carries on.

**The test.** `a_sender_that_waits_for_room_never_outruns_the_disk_and_does_not_wait_for_a_broken_one` in the suite `mesh`. That the engine's thread waits was shown only by the bug's script, which now peaks at 454 MiB, and at 529 with a quick disk and all processes on one busy core.

**The attack.** The script peaked at 455 MiB, and reading found no cycle of waits.

**With a disk that refuses writes,** the same burst still passed the bound, and so could large rows and results. The engine's thread now also waits while the disk refuses either and the process is measured to be near `memory_mib`, and `status` names that.
A node with memory to spare runs on as before. After 30 s it begins a state sync, since its own files may be what fills the disk. So a burst that fits neither disk nor memory stops its shard until one has room.
`a_burst_waits_for_a_full_disk` in the suite `heavy` tests it. Its burst took an embedded ledger with 512 MiB to 2,002 before, and to at most 473 while it waited. The script peaked at 425.
At a load average of 300, three of five runs that had waited past a state sync then touched 640 to 701 MiB for a moment once the disk was back. Where that was sampled, half was clean pages of mapped spill files, which the system can take back.

**The second attack** found the cause of those peaks. A reader that went through spilled rows of under 128 KiB left their pages to a thread that sweeps every 4 ms, and which a busy machine starves.
With that thread stopped, 2 of 4 such bursts took 809 MiB. Every check of spilled bytes now counts towards the reader's own sweep, and 13 of 13 stayed under 465. What that costs in speed was not measured.
`a_reader_of_single_rows_lets_their_pages_go_by_itself` in the runtime's own tests failed before. The case in `heavy` allows 640 MiB again, which is what is promised.
