# Posted events and Kafka's legs on one 32-core machine

**The problem.** Posted at 250,000 events/s, `1768a1e` had a p99 of 38 ms beside three brokers and 31 without them. The goal is 30. Through Kafka with
fsynced sources it had 227. The verified runs are in [benchmarks.md](runs/benchmarks-quorum-log.md#one-machine-with-the-quorum-order-log).
**Both goals are still missed, and so is holding the rate through a broker's kill.**

The trials here ran once each for 12 s, with 4 million wallets on 32-core AMD EPYC VMs, and were not verified. Times are in ms. CPU is in µs an event.

## Posted events

Of a median of 22, an epoch took 13: 3.7 until it was logged, 0.7 to declare, 3.3 to plan, 1.2 to fetch and 4.2 to lend, run and return. The load's
own batching adds up to 5, and the wait for the next epoch up to 7.5. No log server held an election. An epoch has about 1,900 events, which was too few
to be planned while it is logged, or to get more than one or two executors.

| without brokers, at `1768a1e` | p50 | p99 | CPU, nodes / log servers | stolen |
| --- | --- | --- | --- | --- |
| as it was, first on a fresh VM and under `perf` | 23.7 | 103 | 35.7 / 6.8 | 1.0% |
| as it was: epochs at least 7 ms apart | 22.7 | 31.5 | 29.1 / 6.3 | 0.2% |
| 4 ms apart | 20.5 | 29.1 | 30.8 / 7.9 | 0.1% |
| 2 ms apart | 19.7 | 28.7 | 32.7 / 9.3 | 0.9% |
| **planning while logging** | 19.5 | 28.3 | 30.3 / 6.3 | 0.1% |
| the same, 4 ms apart | 17.9 | 27.8 | 32.3 / 7.7 | 0.1% |
| 4 ms apart, and `events_per_executor=400` | 16.9 | 24.4 | 37.7 / 8.6 | 0.2% |
| the load sends every 2 ms, and not 5 | 18.9 | 28.9 | 32.1 / 6.7 | 0.5% |

| with three brokers | p50 | p99 | CPU, nodes / brokers | stolen |
| --- | --- | --- | --- | --- |
| `1768a1e` | 23.0 | 39.9 | 35.7 / 11.3 | 0.2% |
| the same, 4 ms apart | 21.6 | 34.0 | 34.2 / 11.8 | 0.1% |
| on another VM, planning while logging | 23.2 | 36.9 | 37.2 / 13.7 | 4.3% |
| **and writing to `<stream>.posted` every 50 ms** | 20.1 | 31.6 | 32.8 / 9.7 | 0.1% |
| and `events_per_executor=500` | 19.1 | 30.1 | 37.1 / 10.1 | 0.1% |
| 400 instead, and epochs 5 ms apart | 18.2 | 39.4 | 43.3 / 10.4 | 2.0% |

**The choice.** `speculate_from_events` is now 1,000 (`0283e8b`), which takes 3 ms off every epoch for about 1 µs an event. Nobody waits for `<stream>.posted`, so
its records are gathered for 50 ms (`fc3aede`). In the verified runs the brokers then took 8.5 to 9 µs, down from 12. That change's effect on latency alone is not known,
because the host stole time from its control. More executors and shorter epochs gain 1 to 7 ms, but cost 4 to 9 µs of node CPU, so they stay settings.
Sending more often would change the benchmark, and not the system.

## Fsynced sources

The ledger's stages took as long as ever. The time goes before the source's acknowledgement: a broker fsyncs a request's 21 partitions in turn, and
192 partition copies share one disk. We expected more producers to cure that, as [they do on separate machines](kafkas-two-legs.md).

| producers | acknowledged, p50 / p99 | result, p50 / p99 | the disk's flushes a second | stolen |
| --- | --- | --- | --- | --- |
| 1 (verified, 60 s) | 129 / 214 | 135 / 227 | 5,670 | 0.3% |
| 2 (verified, 60 s) | 100 / 161 | 119 / 189 | 3,943 | 0.5% |
| 4 | 120 / 195 | 155 / 259 | 1,846 | 12% |
| 8 | 107 / 176 | 165 / 262 | 1,202 | 16% |
| 22 | 84 / 184 | 215 / 371 | 1,009 | 12% |

They did not. Concurrent fsyncs made each flush slower, the order log's included. The host also stole far more in those three runs than in the posted runs between them,
perhaps to serve the virtual disk. We changed nothing. On one disk, post the events or use `--unsynced-sources`. Fewer source partitions were not tried.

## A killed broker

The kill itself stalls every partition for about 700 ms, which is nearly all that a p99 over 60 s forgives. The broker's return then costs a second or two at 200 to 370.
In two runs of three there was another stall of almost 900 ms, 27 to 29 s after the kill. We did not find its cause. Kafka gives leaderships back every 30 s here,
and the host stole 3% and 10% in those runs, which could also have got a healthy broker fenced.
