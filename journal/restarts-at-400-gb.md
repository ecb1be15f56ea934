# Restarts and resizes at 400 GB

**The question.** At 400 GB, results took 18 s to flow after a restart of every node, and no resize had finished. [Listings of every shard's parts](archive-listings.md#restarts-and-resizes-at-400-gb) were the suspect.
What is left without them, and does a resize finish? One machine has neither the disk for 400 GB nor 32 nodes' cores.

**The smallest cluster that answers it** has 48 nodes, since that is what 24 shards of two take, three log servers, and enough S3 servers to hold 130 GB.

Nodes and log servers had 4 cores each, in three zones about 2 ms apart, with 12 S3Proxy servers. The hosts took 1 to 47% of a node's time. The load was franz-go on native topics, and RocksDB was the prebuilt one.
`verify` passed on all 296 million events of the first ledger, and on its tables, of whose entries it read one in 100.

## The restart

| change | a node ran after | no result for, at 600,000 events/s |
| --- | --- | --- |
| before, on other machines, at 250,000/s and after 15 minutes of load | 12 to 16 s | 18 s |
| Parts are named from the manifest's lineage, and not listed. The filter is built while the restore waits for the store. 16 shards, after 2 minutes of load | 3.2 to 5.5 s, and one 7.7 | 6.4 s |
| Large filters are kept as they were built. 24 shards, so each filter is a third smaller | 0.6 to 2.5 s | 5.5 to 7.0 s |

The first row is not comparable with the second, whose ledger had far fewer parts to list. **What is left is the replay:** up to 10 s of input since the last checkpoint, at about 1,700,000 events/s.

A manifest's lineage has the epoch of each recent checkpoint, so a shard's parts can be named without asking. That fails only if the slots have changed since, or a part is lost, and a listing then decides as before.
A folder for each shard would have done the same, with a new format. The idempotency keys use the same names. Each node had read every shard's part of every checkpoint in their window, which also grew as the square.

**The filter** took 30 ns a key, and 3 s for 266 million on four cores. We guessed at misses of the cache and the TLB, and were wrong. These are ms for one section of 16.6 million keys, on one of the VMs:

| how | ms |
| --- | --- |
| as it was | 450 to 550 |
| keys wait in 256 buckets, so that each batch stays in the cache | 525 |
| plain words in place of atomics | 360 to 415 |
| and the masks are computed ahead | 290 to 345 |
| only allocating the filter | 30 |

None gains enough. So each section is now written out as it stands, whenever its log has grown by an eighth, and a start adds only the later keys. That costs 3.5 bytes of disk a row.
The file needs no sync, since the log's chain of digests shows whether it belongs to that log.

## From 16 shards to 24

Under 250,000 events/s, 43 of 48 nodes had their 7.9 GB within 130 s, and the p99 of those four minutes was 104 ms.

**Seven nodes loaded everything twice, and four filled their disks.** A merge had replaced a delta that they were yet to read, and a restore then began again from nothing. RocksDB kept both copies.
Now only that piece is planned again. A streamed snapshot had the same fault, and goes on from its last key. We cleared five nodes' folders by hand, and the resize then finished under load.

**The switch missed its second.** No result came for 1.8 s, and the slowest event took 2.5.

| step | s |
| --- | --- |
| from approval until the last checkpoint is complete | 0.45 |
| checks of the new configuration, each a request to the store | 0.15 |
| loading the last checkpoint | 0.5 to 0.9 |
| keys, producers and starting the replica | 0.15 |
| connecting, and replaying what was ordered meanwhile | 0.3 |

Overlapping the small requests might save 0.2 s. A second needs the new replicas to run beside the old ones before the switch, so that no checkpoint lies in an event's path. That is not built.

## 128 nodes

64 shards of two, with 64 lanes, ran on the same 48 machines against **one** S3 server. After every node and log server was killed, all were ready in 12.4 s. With the log servers' proofs deleted too, as by a power cut, and less to replay, they took 6 to 9 s.
Posted events had a p50 and p99 of 61 and 104 ms at 10,000/s, and of 113 and 256 at 250,000/s, with up to three nodes on four cores. All 13 million answers and the tables were verified.

**At 1,000 nodes,** only [the messages](fan-out.md) were counted in the simulator. The rest is calculated from the code.

| what | at 500 shards of two |
| --- | --- |
| mesh sockets | 2,000 a node, since every pair connects both ways |
| notices over the mesh | 2,000 a second into each node |
| requests for a restart | the same for each node as in a small ledger, but for the depositions' bytes |
| one listing of `parts/`, by each shard in its turn to tidy | about 50,000 names, which is 50 pages |
| joining a configuration's last checkpoint | up to 500 reads by each node that finds it whole |

The listings would break first: about 31 shards tidy after each checkpoint. A folder of parts for each shard is the cure. Next come the all-to-all notices, and librdkafka's thread for each broker id.

## 300 million wallets and 2 TB, on paper

| what | from | comes to |
| --- | --- | --- |
| resident tables | 2.7 GB for 40 million wallets | 20 GB |
| 20 billion entries on disk | 52 bytes each | 1,040 GB |
| their filters and RocksDB's indexes | 5 bytes each | 100 GB |
| the checkpoint store | 32 bytes each, and topics on top | 640 GB |

So 16 shards of two need 32 GB of memory and 130 GB of disk each, which leaves room to compact or resize. A node would load its filter in about 2 s, and an empty disk in six minutes at the 170 MB/s that we saw.
The rate does not call for more shards. The machines that we had, with 24 GB of disk, would need 80.

## After ten minutes of load

A second ledger of 16 shards had taken 369 million more events. At 250,000 events/s, every node was killed three times, about 22 s apart. Nodes ran after 1 to 2 s, and results flowed after **4.8, 8.0 and 9.1 s.** Those events were verified.
A replay does about 190 epochs a second whatever their size, since each waits for round trips between shards. So it takes up to half as long as the input that it repeats.
With `checkpoint_interval_ms = 4000`, results flowed after 5.3, 2.4 and 4.2 s, in a run that was not verified. We kept the default, as more checkpoints mean more sorted runs and more requests all the time.
