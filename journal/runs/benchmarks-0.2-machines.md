# Version 0.2 on separate machines

**The questions.** All earlier runs of native topics on separate machines used the prebuilt RocksDB, and VMs that we had picked. What does the release's own binary do, on VMs as they come?
Does it hold 600,000 events/s at a p99 of 100 ms, what is the highest rate that it holds, and how long do events wait when zones fail? How do native topics and an outside Kafka compare under the same load and fault?
One machine cannot say, as it has no round trips, and too few cores for two replicas at that rate.

**The smallest clusters.** 600,000 events/s take 4 shards of two nodes with 8 cores each. The comparison runs at 250,000, for which Kafka needs 12 brokers.

**The method.** The binary came from the release archive of `6a705757`, whose code is that of `aab20ee9`. Three ledgers ran at once on 66 AMD EPYC VMs about 2 ms apart, which may have shared hosts. The client was franz-go with the documented settings. Times are in ms.

## Without faults

These ran in turn on one ledger, for 60 s each. `verify` passed on all 273 million events.

| events/s | p50 / p99 | p99 at each of the three load generators | their stolen time in % | the worst log server's |
| --- | --- | --- | --- | --- |
| 600,000 | 74 / 219 | 209, 216, 229 | 1, 11, 19 | 27 |
| 600,000 | 61 / 338 | 456, 165, 93 | 27, 15, 2 | 9 |
| 600,000 | 60 / 1,057 | 127, 1,253, 98 | 22, 32, 3 | 10 |
| 600,000 | 79 / 4,031 | 372, 4,816, 111 | 30, 54, 2 | 2 |
| 600,000 | 59 / 852 | 154, 1,105, 91 | 14, 41, 5 | 4 |
| 400,000 | 52 / 266 | 91, 387, 88 | not noted | |
| 400,000 | 47 / 238 | 64, 356, 64 | not noted | |
| 400,000 | 53 / 307 | 226, 411, 83 | not noted | |

**No run was held.** Most of the tail was the starved generators' own, but even the quiet one missed 100 in two runs of five. A run at 800,000 was stopped before it sent anything, so the highest rate that is held stays unknown.

## Losing zones

Another ledger took 600,000 events/s for 590 s. Two zones were cut off in turn, three times each and for a minute. The second also lost power: its nodes were killed, and its log server lost its unsynced writes and its proofs.
Nobody stepped in, and all 354 million events were answered. The p50 and p99 were **85 and 680.** Hosts took up to 5% of a node's time, and 16% of one log server's.

The first `verify` ran out of its 32 GB of memory after 297 million events. With a swap file it passed on every result, and read one entry in 100.

Five cuts cost under a second. The fifth of the six cost **2,802,** and the last zone's return 2,671. Two more seconds had waits just over 1,000. We did not find the causes.

## Through Kafka

At 250,000 events/s, `floor` and the ledger ran in turn on 12 brokers, for 60 s each. `verify` passed.

| | p50 / p99 |
| --- | --- |
| `floor` | 42 / 96, 36 / 98, 35 / 85 |
| the ledger | 87 / 150, 76 / 160, 75 / 114 |
| the ledger, with a zone cut off for 25 s | 85 / 2,949, and the slowest event took 4,489 |

So the ledger added 54, 61 and 29 to the p99, where the target is 50.

## Both designs under one fault

The same nodes and log servers then served native topics, with four lanes in place of eight, at 250,000 events/s. Each figure is one verified run.
Without a fault, the p50 and p99 were 51 / 100. With the same zone cut off for 25 s they were **56 / 179, and the slowest event took 717,** against 4,489 through Kafka. They also need 15 fewer machines, so they are what we advise by default.
