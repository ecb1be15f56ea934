# Where topics' records are kept

**The problem.** Results are saved with each part today, and `results_around` lists all parts and reads their documents until it finds an offset. A week has 60,000 checkpoints, and consumers also ask by time. The new store is `checkpoints/src/topics`.
The figures here are computed, for 128 partitions and a checkpoint every 10 s. Nothing was timed.

| option | |
| --- | --- |
| an object for each partition and checkpoint, named by its offset | 1.1 million writes a day, and a reader must list to find a name. |
| one object for each checkpoint, and a flat index in the checkpoint | 60,000 entries for each partition, rewritten every 10 s. |
| an index document that is updated in place | It needs somebody in charge, and objects here never change. |
| **one object for each checkpoint, which also holds the indexes that it fills** | A catalog is at most 15 links for each height, of about 45 bytes. A week has four or five heights, so a cold read takes at most five or six range reads, and a warm one takes one. |

**The same bytes.** Batches are kept as their producers sent them, and results uncompressed, so what consumers see depends on no library's version. Blocks are compressed with Zstandard beneath that. Two builds may then write different segments, so a replica takes the catalog of the part that won.
A batch's offset is filled in as it is served, which saves a copy on the way in.

**Times.** Producers' clocks are in no order, so each link holds the newest timestamp beneath it, and a search enters the first that is late enough. Retention goes by the checkpoint's time, in the segment's name. [Old timestamps once lost events](source-retention.md), and an object's own date changes when it is copied to a backup.

**Retention is for a whole shelf.** A segment holds many partitions, so limits for each topic would need rewriting. Topics that need other limits go on another shelf. So can an archive of the order log: a shelf never looks inside a batch, and each has its epoch.
Its records would be one batch each, with the log's offsets, which must then have no gaps.

**What is left.** Finding the cut lists the shelf: 60,000 objects for each shard at low rates, and about 600,000 in all at 250,000 events/s. That is tolerable hourly. If it is not, catalogs could carry the sizes. Nothing reads ahead, so one consumer gets about 8 MiB for each round trip to the store.
