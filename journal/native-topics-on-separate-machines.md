# Native topics on separate machines

**The question.** On one 32-core machine, 2 shards × 2 answered 600,000 events/s at a p99 of 111 to 125 ms, against a goal of 100. At 250,000 most seconds had a p99 of 38 to 57 ms, and every third or fourth
had 60 to 104, which looks like the rhythm of checkpoints. There the log servers, the S3 server and four nodes share one disk and all cores. Are the slow seconds the ledger's own, or that sharing's?
One machine also cannot cut a zone off from its clients without a relay in between. How long do events wait when that happens at the full rate?

**The smallest cluster that answers it** has three zones, each with a log server of 4 cores. It has 3 shards × 2 on nodes of 8 cores, and machines outside the zones for S3 and the load.
