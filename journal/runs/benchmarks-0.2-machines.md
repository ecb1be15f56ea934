# Version 0.2 on separate machines

**The questions.** All earlier runs of native topics on separate machines used the prebuilt RocksDB, and VMs that we had picked. What does the release's own binary do, on VMs as they come?
Does it hold 600,000 events/s at a p99 of 100 ms, what is the highest rate that it holds, and how long do events wait when zones fail? How do native topics and an outside Kafka compare under the same load and fault?
One machine cannot say, as it has no round trips, and too few cores for two replicas at that rate.

**The smallest clusters.** 600,000 events/s take 4 shards of two nodes with 8 cores each. The comparison runs at 250,000, for which Kafka needs 12 brokers.
