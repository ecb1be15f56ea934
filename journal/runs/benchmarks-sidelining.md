# Benchmarks with sidelining

[docs/reference/benchmarks.md](../../docs/reference/benchmarks.md) describes the load, defines the terms and sums these runs up. Times are in ms.

**The logs of the runs at `9399ed1` were lost** with the machine that held them. This page has the figures that we had noted by then, so it lacks
medians, each run's stolen time, and plots. That commit is older than [the new row storage](../images.md), and than the last changes to sidelining.

| goal, at 250,000 events/s through Kafka with fsynced sources | reached |
| --- | --- |
| ten runs of 60 s on two sets of machines are all held | yes, with p99s of 69 to 109 |
| their median p99 is at most 110 | yes: 87.5 |
| five minutes are held while one broker is slow, in each of three ways | yes: 84, 100 and 80. The last was not verified |
| 95% of those seconds have a p99 under 150 | 98% with a slow network or disk. The share for the busy host was not noted |
| five minutes are held while a node, a log server, a controller or an S3 server fails | yes, in one run with all of those faults in turn: 99. It was not verified |
| no partition then waits over 300 | **no:** 334 |
| five minutes are held while a broker fails, and no partition waits over 1 s | **not known at full size:** that run's figures were lost. [At a quarter of it](#a-quarter-of-the-main-job), held with 130, but **one wait was 1,024** |
| the p99 is at most 30 above the floor's | **no, only in about half of the runs.** The medians of the two sets were 28 and 31 above their floors |

## The machines

Two sets of about 29 AMD EPYC VMs with shared hosts, taken as they came. Each had 4 shards of two nodes, 3 log servers and 12 brokers with 4 cores each, and
machines of their own for controllers, S3 servers and the load. The brokers wrote straight to their machines' disks, where an fsync takes a third of the operations that it took in
[the last round's runs](benchmarks-quorum-log.md). **The hosts stole 0 to 8% of the machines' time, which is much less than they did then.** So the better p99s without a fault are
mostly the machines' doing, and not ours. What sidelining gains is shown by the runs with a slow broker, which were made with and without it.

The client was franz-go with the documented settings, as four producers, and `[kafka] dedicated` was on.

## No fault

| | p99, run by run | the floor's, on the same brokers | verified |
| --- | --- | --- | --- |
| first set | 80, 87, 88, 70, 69 | 55, 49 | yes |
| second set | 109, 88, 99, 85, 88 | 56, 58 | yes |

Before those runs, in the brokers' first minute under load, the first set had 135, and **three of the 24 healthy brokers were sidelined** while their JVMs were cold.
[Their margins are now wider](../naming-a-slow-broker.md) for a while after they start.

## One slow broker

| the broker has | p99 over 302 s, with sidelining | seconds under 150 | verified | p99 over 60 s, without |
| --- | --- | --- | --- | --- |
| a slow network | 84 | 98% | yes | 725 |
| a slow disk | 100. The longest wait was 1,609, at the onset | 98% | yes | 27,263 |
| a busy host | 80 | not noted | no | 248 |

When another broker of its triple then failed, the triple stalled for 1,591 with the slow network and 1,794 with the busy host.
With a disk of 100 operations a second it stalled until that broker returned, after 22 to 27 s, in [smaller trials](../slow-brokers.md#what-remains).
The broker with the slow network was 880 MiB behind after 300 s, which led to `ac65455`.

## Other faults

One run of 300 s had nodes, log servers, controllers and S3 servers paused, cut off and powered off, one at a time. Its p99 was 99, and its longest wait 334. It was not verified.

At `da2b380`, on seven small VMs, the power of every machine was cut while a broker was sidelined. All 1.9 million acknowledged events had their right results afterwards.

**One run failed `verify`,** in a smaller trial with unsynced sources at an earlier commit: a record had no result. We believe that it was
[the high watermark that stood still](../slow-brokers.md#what-went-wrong), which `bd2e75f` and `da2b380` have since fixed, but its logs were lost before we could confirm that.

## A quarter of the main job

These runs were made once each at `8287bdd`, on nine AMD EPYC VMs with shared hosts. One triple of 4-core brokers took its share of the main job through Kafka: 62,500 events/s over
16 partitions (`bench --rate 250000 --part 0/4`), with 10M wallets. There was one shard of two 4-core nodes, with 3 lanes. Three 1-core machines each had a log server and a controller, and
a 4-core one had the load and S3. **Every run was verified,** with a final snapshot, in three ledgers of 48, 13 and 7 million events.

The hosts stole under 1% of the brokers' time, up to 2.2% of the nodes', up to 6.5% of one log server's, and **10 to 18% of the load machine's.** With one triple, a broker's fault delays every event, where
in the main job it delays a quarter of them.

### Brokers fail in turn

The run lasted 300 s, with fsynced sources, four franz-go producers with the documented settings, and `dedicated = true`. **It was held:** p50 44, p99 130, and 0.80% of the events took over 150.
Each fault lasted 10 s. The power cut killed the broker without closing its connections, but did not drop what it had not synced.

| a broker is | longest wait when it fails | longest wait when it returns, or leads again |
| --- | --- | --- |
| paused | 695 | 314, **1,024** and 555, which came 1, 11 and 31 s after it woke |
| cut off | 656 | 152 and 402 |
| powered off | 563 | 840 |

So the goal of 1 s was missed once, by 24, and not by a failure itself. We put the later waits down to Kafka giving the broker its leaderships back, but its logs at that level do not show elections.
No broker was named or sidelined, neither while all were cold at the start nor when one had restarted.

### A sidelined broker falls behind

This is the first measurement of the bulk rations of `ac65455`. One broker got 25 of network delay and up to 40 of jitter, under the same load. The nodes named it after 1.0 s and began to sideline it after 1.4. We then
ordered the sideline too, so that no trial would end it, and stopped the broker for 40 s. The lag is the difference between its files and a peer's, which agreed with the alert.

| | its lag, in MiB |
| --- | --- |
| before the stop | 62 to 86 |
| at the end of the stop | 517 |
| 11, 20 and 38 s later | 305, 165 and 98 |
| for the next 70 s | 59 to 111 |

Before that commit such a broker was 880 MiB behind after 300 s. While it caught up, four seconds had p99s of 183 to 276.
A peer was then killed, and **the triple stalled for 1,354.** For the 40 s until that peer was back in sync and the slow broker was out again, a second's p99 was about 500, so this run of 225 s was not held (p99 504).

### Ordinary clients and ordinary Kafka

Each run measured 25 s, with no fault. A client with its defaults had one producer, and a tuned one had four, or eight for librdkafka. "Until acknowledged" is Kafka's part before the ledger sees an event.
For the unsynced runs we removed `flush.messages` from the running ledger's sources.

| brokers | sources | client | p50 | p99 | until acknowledged, p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| Kafka's defaults | fsynced | franz-go, defaults | 104 | 145 | 77 / 107 |
| Kafka's defaults | fsynced | Java, defaults | 102 | 153 | 75 / 108 |
| Kafka's defaults | fsynced | librdkafka, defaults | 1,524 | 3,260 | 1,450 / 3,195 |
| Kafka's defaults | fsynced | franz-go, tuned | 49 | 74 | 18 / 33 |
| Kafka's defaults | unsynced | franz-go, defaults | 43 | 101 | 15 / 28 |
| Kafka's defaults | unsynced | librdkafka, defaults | 1,020 | 2,130 | 954 / 2,064 |
| tuned | fsynced | franz-go, defaults | 102 | 160 | 79 / 129 |
| tuned | fsynced | Java, defaults | 95 | 150 | 69 / 108 |
| tuned | fsynced | librdkafka, defaults | it carried 23,000 events/s | 13,959 | |
| tuned | fsynced | franz-go, tuned | 41 | 70 | 17 / 36 |
| tuned | fsynced | Java, tuned | 41 | 164 | 16 / 31 |
| tuned | fsynced | librdkafka, tuned | 47 | 88 | 21 / 38 |
| tuned | unsynced | franz-go, defaults | 36 | 98 | 13 / 23 |
| tuned | unsynced | franz-go, tuned | 37 | 130 | 11 / 22 |
| tuned, **with their data in memory, so that fsyncs cost nothing** | fsynced | franz-go, tuned | 40 | 110 | 10 / 22 |
| tuned, with their data in memory | fsynced | franz-go, defaults | 52 | 346 | 15 / 274 |
| tuned, with their data in memory | fsynced | librdkafka, defaults | it carried 46,000 events/s | 9,175 | |

**In runs so short, the p99 is noisier than most of these differences.** Java's 164 and the unsynced 130 each fell in seconds for which the nodes logged slow epochs, which waited for the log server on the busiest host.
The 346 came from its run's first two seconds, for a reason that we do not know. The medians, and the time until acknowledgement, show the settings' effect better.
