# Benchmarks at 400 GB, and at a million a second on separate machines

[docs/reference/benchmarks.md](../../docs/reference/benchmarks.md) describes the load and defines the terms. Times are in ms unless they have a unit. Every run was made once, and all are here.
Up to [the last section](#the-new-storage-at-size), the commit is `f5463d6`, with the prebuilt RocksDB. It has [the new row storage](../images.md), and is older than [tracks](../tracks.md).

| goal | reached |
| --- | --- |
| At 400 GB, 250,000 events/s through Kafka are held for 15 minutes, in which a node loses its disk | **Yes,** with a p99 of 97. The node was ready again after 55 s. |
| After a restart of every node, results flow within 3 s | **No:** 18 s and 17 s. |
| A backlog of three minutes drains within one | Yes: 56 s from the nodes' start. |
| Adding half as many shards delays no result by over 1 s | **Not shown at 400 GB,** where loading was so slow that we cancelled it. **No** with small tables: 1.7 s. |
| 1,000,000/s are held through Kafka, with fsynced sources | **No.** It kept up, with a p99 of 183. The only rate that we saw held is 250,000/s. |
| 2,500,000 posted events/s are held | **No.** 1,200,000/s were held, but not verified. |
| So is a posted rate while a node and a log server fail in turn | **Not shown.** The one run ended in a stall, as our S3 server's disk was full. |
| 64 shards of two hold 250,000/s with one node paused | **No.** The first 16 s were slow, and the last 40 had a p99 of 127. |

**The machines** were 64 AMD EPYC (Zen 5) VMs with shared hosts, taken as they came, with 244 cores in all. Their traffic went through tunnels that use the same cores.

| role | machines | cores each |
| --- | --- | --- |
| nodes: 16 shards of two | 32 | 4 |
| log servers, each beside a Kafka controller | 3 | 4 |
| brokers | 12 | 4 |
| S3 servers, which are S3Proxy | 8 | 2 |
| the load at 400 GB, and `verify` | 1 | 8 |
| the load at higher rates, or the further nodes of a resize | 8 | 4 |

Settings are the defaults of `scripts/machines.sh`, and the Kafka client is franz-go with the documented settings. "Stolen" is the percentage of its time that the host took from the worst-off node, log server and broker.

## 400 GB

The ledger had four billion entries, 40M wallets and 8 lanes. Making it took 160 s, and the nodes then restored it in 100 to 115 s. Sources were fsynced.
**`verify` passed on all 392.7 million events of this section,** and on the final tables, of whose entries it read one in 100. It took 310 s and 37 GB, some of that swap.

### Fifteen minutes

| seconds | p50 | p99 | worst second | seconds over 150 | longest wait | until Kafka's acknowledgement, p99 | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 900, after 40 of warm-up | 48 | **97** | 680 | 51 | 718 | 40 | 6 / 15 / 8 |

The minutes' own p99s were 118, 130, 104, 125, 95, 83, 91, 94, 74, 94, 76, 83, 78, 104 and 88. A node was killed and lost its disk in the fourth, and was ready 55 s later. Those 55 s had a p99 of 127.
The nodes' machines were 19% busy, the log servers' 32% and the brokers' 60%. A node took at most 3.6 GB of memory and 12.8 GB of disk.

### Every node restarts

The load went on while every node was killed, and the log servers stayed up. The hosts stole 3 / 13 / 7.

| the nodes were down for | they ran after | results flowed after | the backlog was gone after |
| --- | --- | --- | --- |
| 0.3 s | 12 to 16 s | **18 s** | 21 s |
| 180 s | 12 to 16 s, in the three that we noted | **17 s** | **56 s,** at about 1,500,000 events/s |

**For about 9 s the nodes were idle, and the first S3 server was saturated.** It holds all the small documents, and by then those included 1,631 parts, since a part stays for as long as its results.
Each node listed them all, and read the indexes of its own, once for each epoch at which one of its tables' images began. Building the filter of 266 million keys then took 2.5 s on four cores, and replaying the order log about 2 s.

[One plan for all tables](../archive-listings.md#restarts-and-resizes-at-400-gb) was tried on the same ledger, where nodes then ran after 8 to 14 s. **That is a small gain, and it did not show in the results,** which flowed after 18 to 23 s.
That start is not quite comparable: the log servers had been down too, one node had no disk, the hosts stole far more, and about 500 epochs had to be replayed.

### From 16 shards to 24

Each of the 48 new nodes had about 8.5 GB to load, under the same load. Both tries were cancelled for want of machine time, so **the switch itself has not been run at this size.**

| | cancelled after | a node had loaded | that is, on average | p99 of every fifth second meanwhile | stolen |
| --- | --- | --- | --- | --- | --- |
| `f5463d6` | 186 s | 1.3 to 3.4 GB, 13 s later | 12 MB/s | 72 to 99, and once each 168 and 301 | 14 / 24 / 3 |
| with [fewer requests](../archive-listings.md#restarts-and-resizes-at-400-gb) | 120 s | 2.1 to 5.2 GB | 27 MB/s | 77 to 118, and four times 177 to 320 | 49 / 28 / 6 |

The first S3 server was the limit both times, and its host took 15 to 18% of its time. A table had about a hundred layers by then. With a quarter of that, and the servers to itself, the node that lost its disk had restored 220 MB/s.
Cancelling did not disturb the ledger, but the half-loaded folders were still there 12 s later.

## A million a second through Kafka

This ledger had 16 shards, 16 lanes and no aged entries, on the same brokers. Eight machines sent the load, and four of them were also its S3 servers.
**`verify` passed on all 191 million answers,** but did not check the tables.

| events/s | sources | seconds | fault | p50 | p99 | worst second | Kafka's p99 | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000,000 | fsynced | 10 | none | 80 | 291 | 573 | 91 | 30 / 7 / 4 |
| 1,000,000 | fsynced | 60 | none | 75 | **183** | 868 | 82 | 30 / 6 / 3 |
| 750,000 | fsynced | 60 | a node is paused for 10 s and another killed for 10. A third's machine was lost, unplanned | 68 | 307 | 1,229 | 125 | 28 / 9 / 1 |
| 1,000,000 | unsynced | 60 | that machine is still missing | 80 | 211 | 643 | 110 | 24 / 12 / 2 |

The ledger kept up in all four, and **none was held.** One triple of brokers had a p99 of 410, 754 and 379 in the three long runs, and the other partitions 139, 162 and 155. The nodes named one of its brokers as slow now and then.
In the run with faults, 6 of the 13 slow seconds were among its first 10, before any fault. In the last, the generator itself was 45 late at its p99, so it says little about unsynced sources.
At 1,000,000/s the nodes' machines were 34% busy, the log servers' 52% and the brokers' 65%, and an epoch took 38 ms.

## Posted events

These were new ledgers of 16 shards and 16 lanes with no Kafka, whose S3 servers were on six of the brokers' machines.

| offered | seconds | fault | finished | p50 | p99 | worst second | stolen: node / log server |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,250,000 | 6 | none | all | 107 | 170 | 187 | 21 / 14 |
| 1,600,000 | 6 | none | 1,445,000/s | 745 | 1,262 | 1,368 | 19 / 10 |
| 1,200,000 | 60 | none | all | 73 | **131** | 242 | 25 / 13 |
| 1,000,000 | 60 | a node and a log server are paused for 8 s, and then another of each is killed for 6 s, in turn | **all but the last 20,949** | 62 | 122 | over 30,000 | 22 / 10 |

**None of these was verified.** For the first three, `verify` ran out of memory on a 16 GB machine, having found nothing wrong in 54 million of 101 million events, and the recording was then lost.

**The last run was not held.** The brokers had nearly filled their disks, and one S3 server's ran full about 20 s into it. No checkpoint completed after that, and in the last second the ledger stopped taking events, as it should once its unsaved changes
reach [their bound](../../docs/how-to/repair-storage.md#when-the-checkpoint-store-fails) (inferred). The clients gave up after 30 s. Once we had made room, the ledger completed a checkpoint and went on by itself. Before the stall, three seconds had a p99 over 150, and the worst 220.
We did not repeat the run.

The top rate is a fifth below [the earlier one](benchmarks-scale.md#sixteen-shards), on other machines. Epochs queued at the same place: at 1,600,000/s they waited 69 ms to be lent, with the nodes' machines 47% busy.

## Shard counts

All of these posted 250,000 events/s to 8 lanes. Idle nodes of the large ledger shared the machines. The hosts stole **over half of one node's machine,** and up to 29% of a log server's.

| shards of two | nodes on a machine | seconds | p50 | p99 | |
| --- | --- | --- | --- | --- | --- |
| 4 | 1 | 49 | 42 | 97 | while they prepared to become 2 |
| 8 | 1 | 30 | 38 | 71 | |
| 12 | 1 or 2 | 40 | 39 | 71 | for 27 s of which they prepared to become 4 |
| 64 | 4 | 60 | 59 | **1,868** | with one node paused throughout |
| 64, the last 40 s of that run | 4 | 40 | 51 | 127 | |

The 64 shards had only just started, and were 1.5 s behind before the node was paused. They caught up after 16 s, and no later second had a p99 over 180. `verify` passed on their 16 million answers, but did not check the tables.

The other rows are stretches of one run of 155 s, in which the layout changed under load. It was verified with its tables, and its p99 was 909, which came from the switches:

| change | the slowest event took | no result for |
| --- | --- | --- |
| 8 shards to 12 | **1,729** | 996 |
| 12 shards to 4 | 2,523 | 1,259 |

In the first, a node took 0.6 s from approval to the last checkpoint, 0.4 to 0.5 s to load that, and 0.3 s to start. The change to 2 shards came after the load had ended.
An earlier run on 2 shards was cut short with waits of 18 s, because our script began it 15 s before the nodes served. It was verified too.

## The new storage at size

**The questions.** What does an event cost after a billion entries, beside a new ledger on the same machines? How much memory and disk do those entries need, and how soon do results flow after every node restarts at 400 GB?
Do 64 shards still run, with a paused node? A machine has 24 GB of disk, so a billion entries take four shards of two, and 400 GB take 16. The 64 shards share the machines of those 16.

These runs are of e131f614, with RocksDB built from source, on nodes of 4 cores and 16 GB. `bench` sent 250,000 events/s over native topics, with its own client.

### A billion entries

Four shards began with 700 million aged entries, and took 327 million events in 22 minutes, so that merging had begun. The p50 and p99 of that run were 50 and 334, and the hosts stole 15% of the nodes' time.
It then took turns with a new ledger on the same machines, for 40 s each. `verify` passed on both ledgers, with 391 and 41 million events, and read one in 100 of the old one's entries.

| µs of CPU an event, for both replicas | all | fetching rows | merging and checkpoints |
| --- | --- | --- | --- |
| a new ledger | 23.7, 23.1, 23.2 | 0.5 to 0.6 | 0.3 to 0.4 |
| after a billion entries | **31.8, 29.7, 29.6** | 5.1 to 5.3 | 2.5 to 2.6 |
| the same with `--aged-share 0`, afterwards and for 20 s each | 27.0, 25.6, 26.3 | 0.4 to 0.5 | 2.5 to 2.9 |

**That is 28% more, and the target is a tenth.** Two thirds of it are the refunds and retries that name an aged entry, which a new ledger's load does not have. The entries did not fit in the page cache.
Without those events it is 13%, from merging and checkpoints. Over half of the new ledger's cost is the mesh, the engine's thread and the listener, so the same 6.5 µs would count for more in one process.

| a billion entries add, to each replica of the whole ledger | disk | resident memory |
| --- | --- | --- |
| here, with a third of them from events | 54 GB | 9 GB, with the caches that `memory_mib` had room for |
| at 400 GB below, where all are aged | 52 GB | not separated; a node had 2.5 GB on average, and 2.9 in the one that we noted |
| [before](../restarts-at-400-gb.md#300-million-wallets-and-2-tb-on-paper) | 52 GB | 5 GB by calculation; a node had at most 3.6 GB at 400 GB |

So the disk is as it was. The checkpoint store held 128 GB for four billion entries and the topics of 52 million events.

### Every node restarts at 400 GB

Sixteen shards had four billion entries, and each node 13 GB of disk. Every node was killed and started at once, three times, after 100, 135 and 167 s of load. The hosts stole 10% of the nodes' time, and 30% of one's.
`verify` passed on all 52 million events, and read one entry in 100.

| | first | second | third |
| --- | --- | --- | --- |
| the longest time without a result, in any partition | **3.8 s** | **2.9 s** | **3.0 s** |
| the slowest event | 3.9 s | 3.3 s | 3.5 s |

It was 4.8 to 9.1 s, so **that target is met.** But those restarts came after 369 million events, and these after 25 million, and the replay depends on when the last checkpoint was taken.
The rate was not held without them either: before the first, the median second had a p99 of 151. In the last 12 s, waits reached 1.7 s for no reason that we found.

### 64 shards

They had 64 lanes, 4 million wallets, four nodes on a machine, and one S3 server. The first two rows are of e131f614, and the last is of 34cf426b, with the prebuilt RocksDB.

| events/s | the paused node | p50 / p99 | the slowest event | `verify` |
| --- | --- | --- | --- | --- |
| 10,000 over native topics, for 45 s | one of shard 5, from the 18th second | 203 / 455 | 1,311 before the pause, and 1,171 as it began | it ran out of its 20,000 open files |
| 250,000, for 20 s | the same, throughout | 379 / 647 | 1,044 | the same |
| 10,000 posted, for 40 s | one of the hub's, from the 20th second | 142 / 289 | 522 before the pause, and 412 in it | passed, with all tables |

**They run, and every event was answered, but they are slower than they were:** posted events had [61 / 104](../restarts-at-400-gb.md#128-nodes) on 48 machines, where these had 32. In the first two rows the machines were 62% busy, and had 9% stolen.

**The first start failed, for both ledgers.** Each starting node reads every node's conduct at once, which is about 16,000 requests. With the second ledger, S3Proxy ended with an `OutOfMemoryError`, and the nodes waited for it.
We did not keep the first ledger's log of S3Proxy. Half of its nodes were still waiting for the store after three minutes. Both were ready within 20 s of another start: the first of every process, and the second of the S3 server alone. That join in `compare_samples` needs a bound.
