# Zones, an outage of the store and the top rate, on separate machines

**The questions.** On one machine, no event waits a second when a zone dies. Does that hold at 600,000 events/s with real round trips, and for ten minutes at 400 GB?
Is a p99 of 100 ms held without faults? Is it held while the store is down for ten minutes, which takes 160 GB of disks? And how far has the top rate moved?

**The smallest clusters.** 400 GB take 32 nodes' disks. The other questions take 6 shards of two, and the top rate 12, as in its last measurement.
