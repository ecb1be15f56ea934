# An older copy of a backup got a hole, if it was mounted under a running follower

**How it showed.** By reasoning. The test then showed it at once: the follower reported the backup as current, and `backup verify` named a missing chunk.

**The cause.** A copy has the backup's root and takes writes. Without a lease nothing else was looked at, and the follower wrote its next chunks and its end over the copy's.

**The fix.** Before it notes an end, reports one or writes a point, a follower asks for each chunk that it has written since it last asked, and for the one before those. If one is missing, it
begins again from the location's own end, as after a restart. The mount can change between that check and the note. So a follower that starts also looks for the chunk of the noted end, and moves the end back if that is missing.
(`backup/src/follow/written.rs`)

The first version looked only at the end to which the chunks lead from the noted one. The test showed that chunks written after the change of mount then hide the hole.

Comparing the noted end with the last one written would take fewer requests. But the follower overwrites that evidence if the mount changes between its read and its write.

**What it costs.** About seven `HEAD` requests a second, and two when idle. The ledger hears of the backup's end one round trip later. Epochs are durable as soon as before.

**The test.** `an_older_copy_that_is_mounted_under_a_running_follower_gets_no_hole`.
