# The proof on separate machines

**The question.** Does any event wait over 500 ms at 600,000 events/s, through each kind of fault and change? One machine cannot carry that rate beside a flood or a resize.
The smallest cluster that answers it has three shards of two replicas in three zones, two spare machines, three log servers, the store and the load generators.

**It has failed in every run.** [The later runs](#eight-shards) had eight shards, and waited up to 3.2 to 5.6 s.

## Three shards

This run was of 2df7597c with a prebuilt RocksDB. It had 40 million wallets, six lanes, and nodes of 8 cores that were 2 ms apart and taken as they came.
Over the run, the hosts stole 2, 32, 3, 20, 21 and 6% of the six nodes' time, and at one look half of both of zone b's.

```sh
scripts/machines.sh OPTIONS trial --proof --down 12 --between 14 --flooder HOST \
  --faults 'power-a slow-hub-a slow-node-b slow-log-c pause-store part-ac lossy-b flap-c resize activate flood'
```

| step | the longest wait in it and the 14 s after, ms | that of its best second |
| --- | --- | --- |
| no fault, in the first 9 s | 4,981 | 2,007 |
| zone a loses power | 8,094 | 2,949 |
| a slow replica of the hub | 7,340 | 138 |
| a slow node | 4,194 | 100 |
| a slow log server | 6,554 | 3,146 |
| a frozen store | 7,766 | 1,409 |
| zones a and c are parted | 12,780 | 5,865 |
| zone b loses packets | 5,407 | 122 |
| zone c flaps | 7,242 | 276 |
| the last 80 s | 15,401 | 1,409 |

The p50 was 1,819 ms and the p99 12,517, and every event was answered. The resize was rightly refused, as the spares' zones would have put a whole shard into one zone. The first machine then left the trial,
while others went on with their steps. So **the resize, the activation and the flood were not shown.**

**It is not verified.** `verify` ran 183 million events serially and found no wrong result, but could take no final snapshot: the store's disk of 32 GB had filled near the end.
A first try had met the flood of a machine that went on alone.

**These waits are mostly backlog, and say little about each fault.** The ledger was seconds behind before the first fault, and the waits fell to about 100 ms only in calm stretches. Three shards of these machines
have no slack at 600,000/s. The next run needs six shards or more, and a rate that is first shown to hold with no fault. It is not known whether [fairness](../fairness.md) held the load back too.

## Eight shards

**The questions.** Do eight shards hold 600,000 events/s with no fault, and how long do events then wait in each step of the proof? What is their top rate beside one shard's, on the same machines?
The smallest cluster has 16 nodes and two spares of 8 cores, six log servers, five load generators, and S3 servers for the 130 GB of 20 minutes.

The VMs were AMD EPYCs about 2 ms apart, taken as they came. The ledger had 40 million wallets and eight lanes, and `bench` used its own client on native topics. The nodes logged every epoch.
With no fault, e131f614 **held the rate** for 40 s, with a p50 of 61 ms, a p99 of 117 and a longest wait of 315. The nodes were a fifth busy, and their hosts stole 8%. So the p99 misses its 100 ms before any fault.

```sh
scripts/machines.sh OPTIONS trial --proof --down 30 --between 60 --before 60 --after 150 --flooder HOST
```

That was the long run. The short ones had `--down 12 --between 14 --before 20`. These are all the runs, and each step's figure is the longest wait in it and until the next, in ms.

| | short, e131f614 | 20 minutes, e131f614 | short, 34cf426b |
| --- | --- | --- | --- |
| p50 / p99 / p99.99; the targets are 100 and 250 | 75 / 1,606 / 5,145 | **77 / 827 / 2,900** | 77 / 942 / 2,605 |
| before any fault | 330 | 745 | 569 |
| zone a loses power; it returns | 420; 532 | 285; 332 | 782; 528 |
| a slow replica of the hub | 430 | 598 | 414 |
| a slow node | 1,327 | 885 | 1,180 |
| a slow log server | 434 | 610 | 1,065 |
| a frozen store; it thaws | 391; 299 | 183; 1,360 | 234; 360 |
| zones a and c are parted | **5,603** | 2,040 | 725 |
| zone b loses packets | 823 | 1,548 | 2,392 |
| zone c flaps | 770 | 971 | 1,688 |
| a flood of 2,400,000/s | 2,523 | 3,260 | **3,162** |
| a resize to nine shards | 3,981 | **3,539** | 1,425 |
| every node restarts in turn | 489 | 1,696 | 2,130 |
| an activation | 2,245, and its switch came after the load | 2,556 | 1,761 |
| % stolen from the nodes: the mean / the worst | 10 / 24 | 9 / 29 | 10 / 23 |
| from the log servers; from the generators | 9 / 18; 8 / 17 | 15 / 23; 6 / 7 | 14 / 42; 6 / 10 |
| `verify` | passed on 295 million events, and one entry in 10 | all 761 million results were right, but **the tables' check was not finished** | passed on 274 million, and one entry in 100 |

Every event was answered, and nobody stepped in. The first two runs had RocksDB built from source. In the first, the log servers logged every append by mistake, and the first S3 server had 2 cores and not 8.
The third's build differed from 34cf426b in two signatures. It had `--after 120` where the first had 90, and the prebuilt RocksDB, and shared its machines with the long run's `verify`. We did not trace its waits. Its 2,392 came after the loss had ended, while a host took 60% of a replica of the hub.

### Why events waited

- **A starved replica keeps its clients.** In most long waits outside the steps below, only one shard's partitions waited. In the three that we traced, one of its replicas got its batches 100 to 370 ms late for seconds, while its sibling
  kept up. It stayed in the metadata, and its clients waited up to ten times its lag. The 745 before any fault and the 1,360 were also one shard's, while a host took 50 to 70% of one of its replicas.
- **A split.** No epoch that we looked at took over 270 ms. Only the two shards whose replicas were in zones a and c waited, for the whole split. Their replicas won the lane in turns.
  With [the cure](../bugs/parted-replicas-duel.md), in the third run, the split itself cost 569 ms at most, and its median second had a p99 of 166, where it had 4,424 and 1,026.
- **A flood** slowed every partition in the long run, as the ledger ran at its top rate of about 1,900,000/s, and the hosts took up to 44% of the hub's nodes. A load of 600,000/s is probably no *light* client for [fairness](../fairness.md).
- **A resize** had no epoch for 2.5 s in the long run: 0.4 s for the last checkpoint, and 1.6 to 1.9 s to restore it. An activation took about 1 s for its last checkpoint, and 0.25 s to start.
- **The first S3 server was saturated** in both changes of the first two runs, on 2 cores and on 8, and checkpoints of the preparations took 1 to 4 s. So our guess that it was only too small was wrong. Without any change, its load rose from 7% of 8 cores
  in the first minute to 39% in the 14th. We suspect listings, which S3Proxy answers by walking its folders, but did not count requests. A cloud's store may show other figures.

### Eight shards against one

Both had two replicas of 8 cores, eight lanes and the same log servers, and took turns on the same machines, at e131f614. One shard was offered 1,500,000 events/s and eight 4,000,000, for 15 s after 5 of warm-up.
`verify` passed on all 330 million events, and read one entry in 100.

| | finished, in events/s | µs an event, both replicas | % stolen from the worst node | from the worst log server |
| --- | --- | --- | --- | --- |
| 1 shard | 1,040,000; 1,244,000; 779,000 | 9.0; 7.5; 9.4 | 47; 40; 9 | 67; 62; 66 |
| 8 shards | 1,878,000; 1,155,000; 1,557,000 | 12.2; 12.0; 11.8 | 59; 36; 53 | 63; 59; 73 |

**That is 1.5 times by the medians, and the target is 3.** Both figures are low: the hosts were at their worst, `bench` called a generator behind in two runs, and the proof's idle ledger was still merging on these machines.
One of the hub's nodes was the busiest machine in every run, at 44 to 63% with eight shards. In the proof's floods, the same eight shards finished about 1,900,000 to 2,100,000/s.

### What the rig needs

- `trial` now refuses at once if a resize would put a whole shard into one zone. `--after` leaves time for a deploy, which took 115 s on 18 nodes.
  Those seconds are mostly calm, and flatter the percentiles: they were 12% of the long run, and 28% of the last.
- The store took 150 to 230 bytes an event, so the long run had twelve S3 servers.
- **`verify` needs more than 32 GB for 20 minutes.** Its first try was killed at 403 million events, when its index doubled. The second had compressed swap, and a compressed `TMPDIR`, where an entry takes 33 bytes.
  Reading entries back from there is slow: one in 10 took 17 minutes, and we stopped the long run's one in 1,000 after seven. It runs about 850,000 events/s, after a first pass over all sources that takes a third as long.
