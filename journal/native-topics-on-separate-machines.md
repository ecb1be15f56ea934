# Native topics on separate machines

**The question.** On one 32-core machine, 2 shards × 2 answered 600,000 events/s at a p99 of 111 to 125 ms, against a goal of 100. At 250,000 most seconds had a p99 of 38 to 57 ms, and every third or fourth
had 60 to 104, which looks like the rhythm of checkpoints. There the log servers, the S3 server and four nodes share one disk and all cores. Are the slow seconds the ledger's own, or that sharing's?
One machine also cannot cut a zone off from its clients without a relay in between. How long do events wait when that happens at the full rate?

**The smallest cluster that answers it** has three zones, each with a log server of 4 cores. It has 3 shards × 2 on nodes of 8 cores, and machines outside the zones for S3 and the load.

**The hosts were too busy to answer the first question.** They took 1 to 52% of a node's time, and 8 to 22% of a log server's. The machines were 2 ms apart, and their traffic went through tunnels on their own cores.
Each row is one run on the same ledger, with 40 million wallets, 3 lanes and a prebuilt RocksDB. franz-go had its documented timeouts and five requests in flight, and its consumers were in no group.

| client | events/s | seconds | p50 / p99 in ms |
| --- | --- | --- | --- |
| franz-go | 250,000 | 25 | 75 / 230 |
| franz-go | 600,000 | 25 | 332 / 651, and 172 / 395 |
| `bench`'s own Kafka client | 600,000 | 15 | 76 / 172 |
| posted | 600,000 | 10 | 119 / 309 |
| franz-go; a zone is cut off for 15 s, and later another for 13 s, which also loses power | 600,000 | 85 | 381 / 2,736. The slowest event took 5,734 |

Every run kept up with its rate, and none held 150 ms. In the last, every event got its result and nobody stepped in. The two nodes that lost half of their time to their hosts fell behind, and did several state syncs.

**All 122,850,000 results and a snapshot of 204,726,415 rows were right, but `verify` needed three tries.** Twice a new base replaced a file of rows that it was about to read. An export starts again in that case, and its streamed snapshot does not.
