# The proof on separate machines

**The question.** Does any event wait over 500 ms at 600,000 events/s, through each kind of fault and change? One machine cannot carry that rate beside a flood or a resize.
The smallest cluster that answers it has three shards of two replicas in three zones, two spare machines, three log servers, the store and the load generators.

**It failed, and by far.** This is the only run, of 2df7597c with a prebuilt RocksDB. It had 40 million wallets, six lanes, and nodes of 8 cores that were 2 ms apart and taken as they came.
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
The smallest cluster has 16 nodes and two spares of 8 cores, six log servers, five load generators, and eight S3 servers for the 130 GB of 20 minutes.
