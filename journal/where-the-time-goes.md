# Where the time goes

**The question.** At full size, are the machines busy, waiting for each other, or held up by a few of them? One machine cannot say: 12 shards of two
replicas need 192 cores, and it has no round trips. The smallest cluster that answers it is the one that the target names: 24 nodes of 8 cores in three zones.

## The method

Tallyway's standard load ran over native topics, with 40 million wallets, 12 lanes, three log servers, three load generators and two S3 servers. The AMD EPYC VMs were
taken as they came, 2 ms apart, and their traffic went through tunnels that use their own cores. The ledger was new, so **400 GB is not covered.**
`scripts/machines.sh` ran it, and `scripts/machines/timetable.py` made the tables from every node's trace of every epoch, and from `/proc`.

A node's times count from when it learned of the epoch, since the machines' clocks agree only within tens of ms. "In the kernel" is nearly all sending and waking, as nodes write under 6 MB/s.

**The limit.** For the rate: the prototype takes 2.3 µs an event on eight shards, so two replicas on 192 cores could run 40 million events/s. But half of all events pass one thread, at 73 ns,
which allows **25 million.** For one event: the client's round trip, the log's, and one between shards take 2 ms each, and a sync under 1. That is **7 ms.**

## The planner, at b4b83b40

One run of each, in turn on one ledger. `verify` passed on all 112 million events, and read one entry in 20. No rate was held, and `bench` said each time that its generators were behind.

| offered | finished | beside the limit | p50 / p99, ms | beside the limit |
| --- | --- | --- | --- | --- |
| 600,000/s for 35 s | 602,000/s | | 207 / 766 | 30 times |
| 1,500,000/s for 30 s | 929,000/s; 1,377,000 in the 15 s traced | a 27th; an 18th | 9,634 / 28,574 | |
| 2,400,000/s, cut short after 10 s | 1,220,000/s | a 20th | 9,830 / 19,137 | |

When each stage had ended, in ms, as medians over the epochs:

| stage | at 600,000/s: half of the nodes | 90% | the last | the last, in the slowest 1% | at 1,500,000/s: half | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| logged | 17 | 31 | 45 | 182 | 37 | 56 | 75 |
| declared | 20 | 37 | 54 | 214 | 52 | 75 | 100 |
| planned | 61 | 72 | 85 | 285 | 168 | 179 | 200 |
| lent | 79 | 93 | 113 | 387 | 330 | 355 | 1,962 |
| borrowed | 94 | 106 | 116 | 372 | 375 | 391 | 2,070 |
| returned | 112 | 123 | 144 | 421 | 431 | 457 | 2,109 |
| answered | 125 | 143 | 161 | 496 | 472 | 515 | 1,981 |

What the machines did. Epochs overlap, so these are shares of the whole time, and not only of that up to the 90%.

| | computing | in the kernel | on disk | stolen by the host | idle | MB/s sent, each |
| --- | --- | --- | --- | --- | --- | --- |
| nodes, at 600,000/s | 8% | 15% | 0% | 23% | 54% | 39 |
| nodes, at 1,500,000/s | 10% | 14% | 0% | 28% | 48% | 58 |
| log servers, at 600,000/s | 6% | 19% | 5% | 28% | 43% | 83 |
| log servers, at 1,500,000/s | 6% | 19% | 3% | 30% | 41% | 167 |

- **What they waited for.** At 600,000/s, 80% of the time in epochs' longest waits was for another shard's payload, 12% for a batch and 6% for a receipt. At 1,500,000/s half was for a node's own jobs, and 45% for a payload.
- **Where the CPU went.** At 600,000/s both replicas together took 33.6 µs an event: the mesh and the log's client 10.9, jobs 9.3, the engine's thread 7.6, and keeping memory 2.9. The log servers took 5.7.
- **Why the last were last.** They had slower machines. The three that were last in half of the epochs lost 45 to 58% of their time to their hosts, against 23% for all, and computed no more than the others.
  At 1,500,000/s two such nodes fell 1.5 s behind, and their siblings answered.

**So the machines mostly wait, and the way in which they coordinate must change.** They compute for a tenth of the time, even when the ledger is overloaded. Each step waits for the slowest
of 12 shards, and the plan alone takes a third of an epoch. That is the case for [the hub](hub-design.md). It also shows that on a cluster, an epoch's messages cost more than its events do.

## The hub on one machine

**The question.** What is the first limit on the hub's top rate in one process? That needs 32 cores on which nothing else runs, and a profile.

One verified run of each at 935c503b, embedded, over native topics, before any tuning. The host stole 5% of the hub's run, and under 1% of the planner's.
The hub finished 1,840,000 of 3,000,000 events/s at 9.2 µs, with 30% of the cores idle. The planner finished 1,590,000 of 2,000,000 at 8.4 µs.
An earlier run of the hub, on memory that had never been touched and with 21% stolen, finished 1,390,000. In its profile, lending and storing rows took 18%, the state store 8%, checkpoints 9%
and page faults 9%. No other function took over 4%.

## The hub on 24 machines

**The question.** Does the hub, which has no plan and no serial round trip, make the same cluster faster than the planner does? They take turns on the same machines.

It does not. These are single runs of 34a7e66c, with the hub's answers ranked by their epochs, on a second set of machines. Each pair of rates had a new ledger, and `verify` passed on all three.
They ran in this order. The hosts stole 14 to 21% of the nodes' time, 14 to 33% of the log servers', and over half of some nodes'. So differences of under a half say little.

| | p50 / p99 at 600,000/s, ms | finished of 1,500,000/s | nodes' µs an event at 600,000/s | each log server at the top: MB/s sent | bytes written an event |
| --- | --- | --- | --- | --- | --- |
| b4b83b40, on the first machines | 207 / 766 | 929,000 | 33.6 | 167 | 54 |
| the hub, 20 epochs in flight | 99 / 1,688 | 864,000; 935,000 of 3,000,000 | 39.0 | 354; 398 | 172; 176 |
| the planner | 101 / 277 | 1,056,000 | 34.8 | 296 | 124 |
| the hub, 8 epochs of up to 49,152 | 153 / 827 | 781,000 | 34.2 | 300 | 139 |

When each stage had ended with the hub and 20 epochs, in ms:

| stage | at 600,000/s: half of the nodes | 90% | the last | the last, in the slowest 1% | at 1,500,000/s: half | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| logged | 15 | 21 | 33 | 123 | 207 | 669 | 978 |
| every lane's keys here | 26 | 29 | 51 | 302 | 927 | 936 | 1,032 |
| lent | 27 | 32 | 71 | 442 | 931 | 950 | 1,049 |
| returned | 54 | 61 | 102 | 562 | 1,149 | 1,170 | 1,285 |
| answered | 63 | 73 | 104 | 472 | 1,351 | 1,773 | 2,074 |

At 1,500,000/s the nodes computed for 8% of the time, were in the kernel for 12%, lost 14% and idled for 65%. The last were again those whose hosts stole most.

**The limit has moved to the order log.** At the top rate, the hub takes 220 ms from the keys to the returns, and the two passes through the log take the other 1,100 to 1,800.
Each log server sends 300 to 400 MB/s through its tunnel, and one lane's term had reached 25. Three times as many bytes an event are written as at b4b83b40. Two causes are likely:

- **The log had stopped compressing batches that producers had compressed.** At 600,000/s that took it from 80 bytes an event to 110. It saved 165 ns on one machine, and was the wrong trade where
  every byte crosses the network five times. It is undone for the log servers, and that has not been timed.
- **The rest is probably batches that are appended again,** after 400 ms without headway or after an election. Each then slows the others. This is an inference from the bytes, and was not traced.

Even with no repeat, three such servers would carry about 3,000,000 events/s. So 5,000,000 needs more log servers, or fewer copies on the wire: each batch goes to two followers and back to two replicas.

At 600,000/s the cost is in epochs and not in events. The mesh, the log's client and the engine's thread take 22 of the hub's 39 µs.

## With a log that does not repeat itself

**The question.** On capped links of one machine, the log no longer multiplies its own load. What does the same cluster of 24 nodes finish now, and what is its next limit?

These are single runs of 20a30d89, with six log servers and a third set of machines, in this order on one ledger. `verify` passed on all 108 million events, and read one entry in 50.
The hosts stole 14 to 18% of the nodes' time, and about half of some nodes'.

| offered | finished | beside the limit | p50 / p99, ms | nodes' µs an event, both replicas | log servers' |
| --- | --- | --- | --- | --- | --- |
| 600,000/s for 20 s | 602,000/s | | 118 / 350 | 39.6 | 6.8 |
| 3,500,000/s, cut short | **2,099,000/s** | a 12th | 8,389 / 24,379 | 19.9 | 1.8 |
| 1,500,000/s for 16 s | 1,501,000/s | | 238 / 510 | | |

| stage | at 600,000/s: half of the nodes | 90% | the last | the last, in the slowest 1% | at the top: half | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| logged | 12 | 24 | 34 | 82 | 36 | 62 | 243 |
| every lane's keys here | 33 | 37 | 47 | 97 | 112 | 180 | 372 |
| lent | 34 | 40 | 55 | 126 | 654 | 743 | 971 |
| returned | 67 | 74 | 88 | 195 | 1,306 | 1,378 | 1,588 |
| answered | 75 | 89 | 102 | 177 | 1,319 | 1,414 | 1,684 |

| at the top | computing | in the kernel | on disk | stolen | idle | MB/s sent, each |
| --- | --- | --- | --- | --- | --- | --- |
| all nodes | 17% | 17% | 0% | 14% | 51% | 107 |
| the hub's first replica | 52% | 24% | 0% | 5% | 19% | 82, and its sibling 325 |
| log servers | 4% | 14% | 1% | 16% | 66% | 62 |

**The log is no longer the limit: the hub's two nodes are.** One of them was last in 62% of the epochs, because it had more work. Its jobs took 1.65 µs for each of the ledger's events, a seventh of that in
copies, and 5,000,000/s on 8 cores allows about 1. The others waited for payloads in four fifths of their longest waits. In overload, some partitions had no result for 9 s.

At 600,000/s nothing has changed. There are 84 epochs a second, and the mesh, the log's client and the engine's thread take 22 µs an event. The last node lost half of its time to its host.

## One machine, with the hub alone

**The question.** What does one process finish when it is offered 5,000,000 events/s, and is its limit the cores, the hub's thread or the window? That needs 32 cores on which nothing else runs.

These runs took 6 s each, after 3 of warm-up, with 40 million wallets and native topics. **None was verified.** The binary was an incremental build with a prebuilt RocksDB, of about 742f2569.
The limit is the prototype's 7,700,000/s.

| setting | offered | finished | µs an event | of the load generator | stolen |
| --- | --- | --- | --- | --- | --- |
| the defaults | 5,000,000/s | 4,402,000; 4,160,000 | 4.6; 4.8 | 1.2; 1.3 | 2% |
| `checkpoint_mib=256` | 5,000,000/s | 4,353,000 | 4.6 | 1.2 | 0% |
| `epoch_events=32768` | 5,000,000/s | 3,513,000 | 4.9 | 1.6 | 12% |
| `epochs_in_flight=8` | 5,000,000/s | 3,531,000 | 4.9 | 1.6 | 4% |
| the defaults | 6,000,000/s | 3,809,000; 4,249,000 | 4.8; 4.6 | 1.8; 1.5 | 4%; 1% |
| `lent_epochs=16` | 6,000,000/s | 4,045,000; 4,319,000 | 4.8; 4.6 | 1.6; 1.4 | 1% |

| an epoch of 18,000 events, ms from its start | logged | declared | rows fetched | lent | at the hub | returned | answered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the typical one | 7 | 13 | 23 | 40 | 48 | 80 | 81 |
| the slowest 1% | 18 | 27 | 48 | 72 | 79 | 106 | 113 |

Jobs took 44% of the machine, the load generator 16%, saving rows and entries 12%, the listener 5% and touching fresh memory 2%. It idled for 19%. No function took over 3.2%.

**The cores are nearly the limit.** The ledger and its generator take 6 µs an event, so 32 cores could carry 5,300,000/s at most. A wider window gains nothing that can be told from the noise.
The longest stage is the wait for the hub's turn, so its thread is the next limit. A fifth of the time lay in gaps of over 12 ms between epochs at the hub, which may be checkpoints.

**A further question.** That binary had no [fairness](fairness.md), and [a verified comparison](runs/the-hub-alone.md) with it finished only 2,400,000/s. Does fairness hold this load back? The same runs are repeated with it.

It does not seem to: every epoch was full, with 18,000 events. But 2df7597c finished only 2,384,000/s in 6 s and 2,965,000/s in 14 s, at 5.6 and 5.4 µs, on a machine whose host stole 30% and 13%.
So **the rates above 4,000,000/s were seen on one quiet host only, and are not confirmed for any later commit.**

## What stands in the way of 0.3.0

| where | what | the measurement |
| --- | --- | --- |
| one process | Probably the disk, and then the hub's thread. The profile is flat, and [link-time optimisation gained nothing](between-jobs.md). | [At its top](runs/benchmarks-0.3.md#native-topics-with-40-million-wallets) it uses 14 of 32 cores and writes 560 MB/s. The disk was not timed by itself. |
| a cluster's rate | The hub's two nodes. | They were the busiest machines, [with 12 shards](#with-a-log-that-does-not-repeat-itself) and [with 8](runs/proof-on-separate-machines.md#eight-shards-against-one). |
| ordinary latency | Two rounds of consensus in a row, and each lane's cost in every epoch. | [Of 7.7 ms](log-servers-fixed-costs.md#fewer-lanes-and-one-epoch-for-a-burst), 3.2 go to the batch and 2.8 to the receipt. |
| the longest waits | A starved replica keeps its clients, a flood fills the hub, and a resize restores a checkpoint. | [The proof's traces](runs/proof-on-separate-machines.md#why-events-waited). |
