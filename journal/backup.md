# Backup: what it holds, and what a restore makes

A ledger kept about 30 s of its past, and a copy of the live store lacked acknowledged events. Section "Backup" of ARCHITECTURE.md has the design. These were the choices.

**Whole epochs with their receipts, not raw lanes.** A copy of each lane would need the engine's rules to find the last whole epoch, and lanes would lag apart.
The follower applies the chain's rules once, and writes an epoch only with each lane's receipt. So any chunk's end is a moment that can be restored and checked.
The price is one epoch more of lag, as a receipt travels in a later record. A batch in which a producer only repeats itself now gets a receipt too: only
the engine knows that it runs nothing, so a follower would have waited for one until the next checkpoint.

**A chunk is named by its first epoch, and created conditionally.** Two followers then cannot fork the chain, and need no lease: the one that loses a name stands by.
Writes are pipelined, so a chunk may land while its predecessor does not. It holds true epochs all the same. Readers follow the chain of names, and so never see a hole.

**A restore is the usual recovery.** Real nodes restore a checkpoint and replay, with the backup as their order log. Their checkpoint store is a temporary folder
through which the backup's files show, so nothing is copied twice and the backup is never written. We rejected replaying on the new cluster's own nodes: they
would have had to start in the old layout and version, and be reconfigured before serving. The price is that one machine loads all tables once.
To keep that replay short, nearly every checkpoint is a point for 15 minutes.

**A restored ledger has a new id.** With the old one, a drill's nodes could join the original's mesh or log servers, and its follower could write to the original's backup.
Kafka clients still see the first ancestor's cluster and topic ids, and a higher leader epoch.

**The archive is written on demand.** Holding the trim for a follower would fill the log servers' disks. Always archiving would make every ledger pay.
So a node copies only what a backup's report says that it lacks, just before it trims. A ledger without a backup lists one empty folder every five minutes.

**Any build may replay.** Receipts decide whether it gave the same answers. The first point of each build is kept, so that no moment needs two builds.
