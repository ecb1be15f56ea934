# Restarts and resizes at 400 GB

**The question.** At 400 GB, results took 18 s to flow after a restart of every node, and no resize had finished. [Listings of every shard's parts](archive-listings.md#restarts-and-resizes-at-400-gb) were the suspect.
What is left without them, and does a resize finish? One machine has neither the disk for 400 GB nor 32 nodes' cores.

**The smallest cluster that answers it** has 48 nodes, since that is what 24 shards of two take, three log servers, and enough S3 servers to hold 130 GB.
