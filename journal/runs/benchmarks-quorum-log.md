# Benchmarks with the quorum order log

[docs/reference/benchmarks.md](../../docs/reference/benchmarks.md) describes the load, defines the terms and sums these runs up. Times are in ms.

| goal, at 250,000 events/s unless it names a rate | reached |
| --- | --- |
| **separate machines, through Kafka** | |
| held in three runs of three, with fsynced sources | **no.** Two of three on one set of machines: 114, 161 and 126. None of three on another, where a broker's host took 57% of its time: 222 to 244, and 90 once we stopped that broker. With unsynced sources, 88 and 113 |
| at most 40 above a program that only copies sources to results | 34, 33 and 2 above the run that followed; 31 and 55 with unsynced sources |
| held while any one machine fails | while nodes or log servers fail, yes, unless a broker is slow too. While a broker fails, **two runs of four**. While controllers or S3 servers fail, **no**, on hosts that were busy then |
| a failed broker's partitions wait under 700 | after a split or a power loss, yes: 629 and 621. After a pause or with a slow disk, **no:** 869 and 959 |
| **separate machines, posted** | |
| p99 under 75 | yes: 68, 71 and 63. Through faults, 64, 68 and 77 |
| no second's p99 over 150, whichever machine fails | in two runs of three. The other had one second of 159, and a run without faults had one of 170 |
| **one 32-core machine** | |
| posted, p99 under 30 | 29.7 without brokers; **33, 33 and 123** with them |
| held through the kill of one of three brokers | **no:** 179 and 389, against 1,012 and 1,081 for version 0.1 |
| **[the most that one such machine does](#one-machine-at-high-rates)** | |
| embedded, 1,500,000 posted events/s held | **no.** 800,000 just missed, with a p99 of 150.5. At 500,000 for 30 s it was 36 to 39, against 71 to 106 for version 0.1 |
| at most 5 µs of CPU an event there | **no:** 7.6 to 8.0 at 500,000/s, against 7.9 to 8.2 for version 0.1, and 9.6 at 800,000/s |
| 2 shards, 1,000,000 posted events/s held | **no.** At 700,000 it fell behind after 30 s |
| 2 shards, 500,000/s held through Kafka, with unsynced sources | **no.** It kept up, but one slow stretch of under 10 s made the p99 344 |
| at most 350 bytes written to disk an event, over all copies | **no:** 445 and 482 with 2 shards. Embedded, which keeps one copy, 331 to 365 |
| results within 3 s of a restart of every node | **no:** 5.6 s |
| replay at 1,250,000/s | **no:** about 450,000/s [at an earlier commit](../resident-tables.md), and not measured again |
| ten minutes through Kafka with no second's p99 over 150; the highest rate with fsynced sources; the held rate from 1 to 32 cores | **not measured** |

## Separate machines

29 AMD EPYC VMs, about 2 ms apart and taken as they came: 4 shards of two nodes, 3 log servers and 12 brokers with 4 cores each, 3 controllers with
1 core, 2 S3 servers with 2, and 8 cores for the load. Their traffic is tunnelled, at a cost in CPU. Settings are the defaults of `scripts/machines.sh`.
The commit is `7e27b91` unless a row names another. Every run sends 250,000 events/s, for 60 s unless it says otherwise.

```sh
scripts/machines.sh --host ... --log-servers ... --brokers ... --controllers ... --nodes ... --stores ... --loaders ... up   # on every machine
scripts/machines.sh ... bench --seconds 60 --producers 4 --client-program ./franz-go     # or --posted
scripts/machines.sh ... verify
```

"Kafka" is the p99 until a broker had acknowledged the event, which is before Ledgerline sees it. "Stolen" is the percentage of its time that the host
took from the worst-off broker, log server and node. The *floor* is [a program that only copies](../../tools/trials/README.md#what-kafka-alone-costs), and is not verified.

### Through Kafka

The client is franz-go, with [the documented settings](../../docs/how-to/outside-kafka.md#configuring-clients). Version 0.1 (`1909e44`) ran in turn on the same machines, with brokers of its own,
its order log in Kafka, and **unsynced** sources. In the order run:

| | sources | p50 | p99 | worst second's p99 | longest wait | Kafka | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| now | fsynced | 57 | **114** | 174 | 136 | 46 | 5 / 7 / 22 |
| the floor, for 20 s | fsynced | 33 | 80 | 142 | 132 | 49 | 18 / 2 / 7 |
| 0.1 | unsynced | 63 | 161 | 219 | 128 | 65 | 22 / - / 14 |
| now | fsynced | 63 | 161 | 217 | 160 | 81 | 33 / 19 / 19 |
| the floor | fsynced | 35 | 127 | 226 | 359 | 81 | 42 / 4 / 5 |
| 0.1 | unsynced | 59 | 135 | 243 | 172 | 50 | 16 / - / 12 |
| now | fsynced | 60 | **126** | 191 | 140 | 60 | 12 / 16 / 8 |
| the floor | fsynced | 39 | 125 | 151 | 138 | 84 | 33 / 2 / 8 |
| 0.1 | unsynced | 64 | 170 | 251 | 161 | 63 | 14 / - / 6 |
| now, half an hour later, with the change of `f007753` | unsynced | 44 | **88** | 115 | 82 | 32 | 15 / 7 / 6 |
| the floor | unsynced | 25 | 57 | 71 | 88 | 30 | 14 / 8 / 5 |
| now | unsynced | 53 | **113** | 195 | 141 | 42 | 18 / 8 / 13 |

**The broker with the busiest host sets the p99.** In the run that missed, three triples of brokers had 97 to 127, and the fourth had 194. The floor on that triple
then had 162. On another set of such machines, at `1768a1e`, runs of 15 to 30 s with fsynced sources gave 169, 114, 146 and 194, and the floor 100.

With faults. Where a row has several, they came one after another, each for 4 to 11 s. A slow disk does 100 operations a second. Each log server leads
a third of the lanes and follows the rest, so its failure is both a leader's and a follower's.

| what fails | p50 | p99 | worst second | longest wait | Kafka | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| nodes: paused, cut off, a slow disk, power lost | 69 | **139** | 201 | 156 | 65 | 19 / 13 / 12 |
| log servers: the same four | 65 | **138** | 194 | 153 | 61 | 18 / 19 / 16 |
| controllers: the same four | 86 | 181 | 219 | 183 | 92 | 30 / 38 / 17 |
| S3 servers: the same four | 87 | 173 | 256 | 168 | 73 | 27 / 22 / 26 |
| a broker is paused | 71 | 201 | 803 | 869 | 104 | 26 / 9 / 17 |
| a broker is cut off | 67 | **144** | 606 | 629 | 70 | 13 / 23 / 11 |
| a broker loses power | 68 | 153 | 561 | 621 | 76 | 21 / 25 / 10 |
| a broker's disk is slow for 15 s, with the change of `f007753` | 65 | **148** | 803 | 959 | 76 | 26 / 28 / 11 |
| the same twice, before franz-go's settings were [mended](../slow-brokers.md) | 69; 74 | 154; 256 | 14,483; 13,763 | 15,040; 14,280 | 66; 97 | 14 / 31 / 8; 19 / 9 / 6 |
| unsynced sources; a node, a log server and a broker are paused | 55 | **121** | 565 | 432 | 65 | 12 / 11 / 14 |
| 0.1, for 90 s: a node paused, and a broker paused, slow and cut off | 86 | 251 | 1,245 | 1,095 | 107 | 20 / - / 23 |
| the other machines, `1768a1e`, for 100 s: all four faults of nodes and of log servers | 68 | 170 | 261 | 207 | 87 | 21 / 12 / 3 |

While a broker failed, the longest wait in the other three triples was 96 to 383. The runs with failing controllers and S3 servers had busy hosts, and missed
the goal before their first fault too. Each of the three controllers failed in turn, and no broker's partitions stalled. The worst second came as an S3 server was paused.

![p99 by the second while brokers fail, beside version 0.1](plots/machines-brokers-failing.svg)
![p99 by the second while nodes and log servers fail](plots/machines-nodes-and-log-servers-failing.svg)
![p99 by the second while controllers and S3 servers fail](plots/machines-controllers-and-s3-failing.svg)

### Posted

With hedging, and a key on every batch of at most 1,000 lines. Results also go to Kafka afterwards.

| what fails | p50 | p99 | worst second | longest wait | hedged | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 35 | **68** | 170 | 131 | 4.8% | 30 / 14 / 29 |
| nothing | 37 | **71** | 111 | 52 | 3.3% | 28 / 21 / 18 |
| nothing | 36 | **63** | 105 | 63 | 3.1% | 25 / 10 / 17 |
| in 125 s: all four faults of nodes and of log servers, and a broker and an S3 server paused | 39 | 77 | 159 | 86 | 3.7% | 24 / 14 / 16 |
| the other machines, `1768a1e`, for 30 s: nothing | 39 | 77 | 172 | 54 | 5.3% | 11 / 33 / 4 |
| there, in 105 s: the same faults of nodes and log servers, but for a node's slow disk | 36 | **64** | 135 | 94 | 1.5% | 18 / 8 / 4 |

![p99 by the second of posted events while machines fail](plots/machines-posted.svg)

### On other machines, with a slow broker

A new set of such machines, at `28a144e`, which keeps tables in memory and uses more threads. One broker's host took more than half of its time throughout.

| events | what fails | p50 | p99 | worst second | longest wait | stolen | p99 of that broker's triple; of the others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| through Kafka, fsynced | nothing | 59 | 244 | 313 | 283 | 56 / 3 / 15 | 291; 78 to 107 |
| the same | nothing | 64 | 227 | 293 | 219 | 57 / 2 / 24 | 270; 81 to 112 |
| the same | nothing | 62 | 222 | 348 | 223 | 57 / 2 / 21 | 264; 82 to 117 |
| the same | a node and a log server are paused, and others lose power | 61 | 223 | 307 | 358 | 57 / 3 / 14 | 264; 91 to 105 |
| the same | that broker, which we paused beforehand | 51 | **90** | 157 | 137 | 8 / 4 / 16 | 83; 87 to 94 |
| posted | nodes are cut off, paused and lose power, and a log server is cut off | 34 | **68** | 117 | 70 | 50 / 5 / 21 | |
| posted, at **500,000/s** for 30 s | nothing | 45 | 77 | 102 | 37 | 53 / 4 / 11 | |

### What stands in the way

1. **Kafka's two legs** wait for every in-sync replica. The floor takes over half of the median and two thirds or more of the p99, and nothing on our side hides a broker
   whose host is busy. Stopping such a broker does, at the price of one copy. Posted events do not cross Kafka.
2. **Fencing a broker** takes 300 ms, and the producer, the ledger and the consumer must then each find the new leader.
3. **The ledger's own 22 ms** are mostly network round trips: 7 until a batch is logged, 6 until the plan, and 6 to lend and return rows.

## One machine, with the quorum order log

32-core AMD EPYC VMs with one virtual disk, which run 4 shards of two nodes, three log servers, three brokers, S3Proxy and the load.
Each row is one run of the standard load at 250,000 events/s for 60 s, on a fresh ledger with 40 million wallets and the defaults of `local up`.
All passed `verify`. "New" is `9f56259` with the changes of `fc3aede` and `0283e8b`. It and `1768a1e` were incremental release builds.
Rows with the same letter ran on the same VM, one after another. "Stolen" is the share of the cores' time that the host kept.

```sh
scripts/benchmark.sh --warmup 15   # and --posted, --brokers 0, --unsynced-sources, --fault kill-broker
```

**Posted,** with hedging, and a key on every batch of at most 1,000 lines. The load sends every 5 ms, and that wait is part of the latency.
The rate is held. **The goal, a p99 under 30 ms, is missed with brokers on the machine,** and was only just met in one run without them.

| commit | VM | brokers | p50 | p99 | worst second | longest wait | hedged | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `1768a1e` | A | 3 | 23 | 38 | 62 | 36 | 2.2% | 0.8% |
| new | C | 3 | 20 | 123 | 217 | 134 | 6.2% | 0.1% |
| new | C | 3 | 20 | 33 | 45 | 31 | 2.2% | 0.1% |
| new | C | 3 | 20 | 33 | 38 | 35 | 2.1% | 0.0% |
| `1768a1e`, for 30 s | A | 0 | 22 | 31 | 40 | 29 | 0.6% | 0.0% |
| new | C | 0 | 18 | **29.7** | 43 | 33 | 1.0% | 0.1% |

In the run with a p99 of 123, no second was over 37 until the last 14. Epochs took longer to be logged in it, so we suspect the shared disk.

**Through Kafka,** with Ledgerline's own client. **With fsynced sources, which are the default, the rate is not held on this one disk:**
the results keep up, but the brokers take 100 ms or more to acknowledge an event. "Kafka" is the p50 and p99 until they have.

| commit | VM | sources | fault | p50 | p99 | worst second | longest wait | Kafka | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `1768a1e` | B | fsynced | | 135 | 227 | 401 | 288 | 129 / 214 | 0.3% |
| new, with `--producers 2` | C | fsynced | | 119 | 189 | 227 | 171 | 100 / 161 | 0.5% |
| new | C | unsynced | | 59 | **131** | 194 | 161 | 20 / 44 | 4.3% |
| `1909e44` | B | unsynced | | 46 | **74** | 98 | 49 | | 1.9% |
| `1768a1e` | B | unsynced | a broker killed | 74 | 373 | 954 | 727 | 25 / 218 | 10.1% |
| `1909e44` | B | unsynced | a broker killed | 62 | 1,081 | 1,729 | 1,329 | | 5.7% |
| new | C | unsynced | a broker killed | 54 | 389 | 881 | 744 | 18 / 185 | 3.3% |
| `1909e44` | C | unsynced | a broker killed | 43 | 1,012 | 1,655 | 1,290 | | 0.3% |
| new | C | unsynced | a broker killed | 43 | 179 | 684 | 687 | 16 / 60 | 0.3% |

The broker was killed halfway, and started again 5 s later. The stall is about half as long as at `1909e44`, but **the rate was not held through
the kill in any run.** With three brokers every partition has a copy on the dead one, so all of them wait until Kafka has fenced it.
Without a fault, the new code has not been shown to be as fast as `1909e44`: the one pair of runs was on different VMs, and favours the old.
The rows without a fault through Kafka were run once each, and not three times. [The journal](../quorum-log-on-one-machine.md) has the trials.

![p99 by the second, through the kill of a broker](plots/latency-through-a-brokers-kill.svg)

## One machine, at high rates

One AMD EPYC VM with 32 cores, 125 GiB and one virtual disk, which also ran the load. "Now" is `28a144e`, and 0.1 is `1909e44`, each with its own load generator.
Both are release builds with RocksDB compiled from source. Each row is a fresh ledger with 10 s of warm-up, and all passed `verify`. The ledger's data was on the disk.
We changed the script's paths to keep the starting tables, the load's recording and the final snapshot in `/dev/shm`.

```sh
scripts/benchmark.sh --warmup 10 --embedded --rate 500000 --seconds 30    # and --rate 800000, for 60 s
scripts/benchmark.sh --warmup 10 --shards 2 --brokers 0 --rate 700000
scripts/benchmark.sh --warmup 10 --shards 2 --unsynced-sources --rate 500000
scripts/benchmark.sh --warmup 10 --shards 2 --brokers 0 --fault kill-nodes --fault-seconds 0
```

"CPU" is the nodes' µs an event, over both replicas in a cluster. "Bytes" is all that the machine wrote to its disk in the measured seconds, for each result.
The runs are short, so it leaves out later compaction.

**Embedded, at 500,000 posted events/s for 30 s,** in the order run. Stolen time was 0.02% at most.

| | p50 | p99 | worst second | CPU | bytes |
| --- | --- | --- | --- | --- | --- |
| 0.1 | 38 | 83 | 113 | 8.20 | 316 |
| now | 24 | **39** | 43 | 7.96 | 333 |
| 0.1 | 38 | 106 | 133 | 7.93 | 315 |
| now | 24 | **37** | 42 | 7.73 | 331 |
| 0.1 | 39 | 71 | 79 | 8.01 | 312 |
| now | 23 | **36** | 42 | 7.60 | 333 |

The p99 is less than half of what it was. **An event is hardly cheaper:** the median CPU is 3% lower, with ranges that overlap, and 6% more bytes are written.

**Now, once each for 60 s. None of these was held,** and we did not search for the highest rate that is.

| ledger | events/s | results/s | p50 | p99 | worst second | longest wait | CPU | bytes | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| embedded, posted | 800,000 | 799,000 | 60 | 150.5 | 181 | 48 | 9.6 | 365 | 0.04% |
| 2 shards, posted, no brokers | 700,000 | 679,000 | 65 | 2,638 | 2,851 | 604 | 21.8 | 482 | 2.3% |
| 2 shards, through three brokers, unsynced sources | 500,000 | 500,000 | 62 | 344 | 573 | 420 | 20.8 | 966, with Kafka's | 1.1% |
| 2 shards, posted, no brokers, every node killed halfway | 250,000 | 250,000 | 20 | 5,243 | 5,931 | 5,613 | 27.4 | 445 | 0.1% |

- At 700,000/s, no second's p99 was over 94 in the first 30 s. Then the ledger fell behind, with the cores 40% idle over the run, and 327 MB/s going to the disk.
- Through Kafka, no second's p99 was over 108, except between seconds 35 and 45. We have not found the cause of either slowdown.
- The killed nodes were started again at once. No result came for 5.6 s, and latency was back to normal about 8 s after the kill.

## What the fixes after 9f36eb2 cost

Those fixes [sort each event's keys](../application-api.md), [name each record to its witnesses](../witnesses.md) and [bound memory](../memory-bound.md).
Both commits ran in turn on one AMD EPYC VM with 32 cores, as release builds with RocksDB compiled from source. Each run sent 250,000 events/s through three
brokers, with **unsynced** sources, to 2 shards of two nodes, for 45 s after 15 s of warm-up. All passed `verify`. "CPU" is the nodes' µs an event over both
replicas, and "stolen" is in core-seconds, over about two minutes that include the set-up.

| commit | p50 | p99 | worst second | longest wait | CPU | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| `9f36eb2` | 42 | 73 | 134 | 85 | 26.6 | 51 |
| `85be82b` | 58 | 111 | 142 | 112 | 27.8 | 227 |
| `9f36eb2` | 40 | 65 | 86 | 71 | 26.0 | 27 |
| `85be82b` | 44 | 75 | 101 | 86 | 28.3 | 41 |
| `9f36eb2` | 44 | **533** | 782 | 671 | 26.3 | 33 |
| `85be82b` | 41 | 86 | 123 | 108 | 27.4 | 7 |

**An event takes about 6% more CPU,** with ranges that do not overlap. Sorting and matching keys explains about a quarter of that, and we did not profile the rest.
The p99 was higher in two pairs of three. The old commit's stall of 671 ms had no fault behind it, and we did not find its cause.
