# Benchmarks with sidelining

[docs/benchmarks.md](../../docs/benchmarks.md) describes the load, defines the terms and sums these runs up. Times are in ms.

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
| five minutes are held while a broker fails, and no partition waits over 1 s | **not known at full size:** that run's figures were lost |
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
