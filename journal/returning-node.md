# A node that returns stays out until it is fast

**Problem.** On separate machines, a lost disk raised the p99 from 134 to 171 ms. Nothing should wait for such a node.

Reading the code showed two ways in which something did. A huge table's filter is built after the replica has started, and
until then the replica is slow, while its peers give each of its copies a moment before they take its sibling's. And a replica
that lagged by up to 32 epochs could take over a lane, whose results it then published late.

Now a node waits for its filters while a sibling is ready, and follows the checkpoints meanwhile. A replica takes no lane while
the log is more epochs ahead of it than may be in flight. That cannot stall the ledger: the replica has all that lane's
batches up to there, and whoever lacks the oldest missing batch does not lag.

Two shards of two with 80M entries, on a 32-core Xeon (Emerald Rapids) VM shared with builds, at a load average of 80 to 135.
One node lost its disk, twice in each way. The runs before also had the busier machine, so only the lanes are good evidence.

| events/s | code | ready after, s | took a lane | worst second's p99 from its return on, ms |
| --- | --- | --- | --- | --- |
| 60,000 | before | 5, 7 | no, no | 60, 39 |
| 60,000 | after | 11, 12 | no, no | 57, 46 |
| 200,000 | before | 18, 23 | yes, yes | 1,524, 3,277 |
| 200,000 | after | 18, 20 | no, no | 79, 124 |

The cost is that the shard is without a spare for longer, by 90 s at most.

**Looked at, and left.** Restores, merges and uploads run at nice 10, and compaction at 19 with the lowest priority on the disk.
Merges are paced by the MiB, and compaction by RocksDB. A restore is not paced, as it loads only its own machine and the archive.
But a merged file of 16 MiB is uploaded at the network's full speed, beside the mesh's traffic. Loopback cannot show whether that matters.
