# Estimating the p99

`doctor` has a few seconds to say what p99 a deployment will have, perhaps before the ledger exists. [Its page](../tools/trials/README.md#estimating-without-a-load) states the model.
It began in 8ccf64c.

## What is measured, and why

**Posted events** cross the network about six times there and back: client to gateway to sequencer, the append and its replication, the plan, and the rows.
They wait for the previous batch's fsync and their own. The ledger's own 20 to 40 ms are the wait for the cut and the epoch's work, taken from runs on one
machine, where round trips cost nothing: 30 to 33 ms at 250,000 events/s.

**Kafka's part is measured, not derived.** An idle fsync says little about it: on the machines of [Kafka's two legs](kafkas-two-legs.md), one that took 1.2 ms alone took
4 under load, and a request fsyncs its partitions in turn. But producers that keep one request in flight cause about as many fsyncs at any high rate. So `doctor` makes
a scratch topic with the sources' partition count, placement and settings, and writes to it as four such producers would. An event waits for the request before its own,
then for its own, and its result for about one more. That gives two acknowledgements at the median, and three at the 95th percentile.

**The nodes' probes of brokers were not reused.** They time a disk by waiting behind real appends, and before traffic there are none.

## How good it was

One shared AMD EPYC VM, with three cores for all processes and other work on the machine; stolen time was not recorded. One run of 12 s each, 200,000 wallets, not verified.
The rates are far below the model's, as three cores allow no more. The cluster's constants were then 25 and 50 ms, and were lowered to 20 and 40 after these runs.

| ledger | events/s | estimate | measured p99 |
| --- | --- | --- | --- |
| embedded, posted | 50,000; 120,000 | 15 to 60; 15 to 50 | 18; 21 |
| 1 shard × 2, no Kafka, posted | 20,000; 50,000 | 25 to 70; 25 to 65 | 23; 24 |
| 1 shard × 2, three brokers on the same three cores, fsynced sources | 10,000; 20,000 | 170 to 475; 110 to 365 | **930; 3,473** |

The last row is a miss. Eleven processes shared three cores, and the model assumes spare CPU, which `doctor` does not measure. It did say that
Kafka's acknowledgements were too slow, as the first thing to change.

On separate AMD EPYC VMs about 2 ms apart, with one triple of 4-core brokers, `doctor` ran once after each set of 20 s runs through Kafka. **It wrote to all 64 partitions, and the
runs to only 16, at 62,500 events/s,** so it described four times their load. Stolen time was not recorded for it. The clients had the documented settings.

| brokers' settings | sources | estimate | p99 of franz-go; Java; librdkafka | verified |
| --- | --- | --- | --- | --- |
| ours | fsynced | 155 to 445 | 84; 90; 266 | yes |
| Kafka's defaults | fsynced | 210 to 640 | 377; 500; 385 | yes |
| ours | unsynced | 90 to 250 | 65 with franz-go | no |
| Kafka's defaults | unsynced | 95 to 960 | 397; 404; 391 | yes |
| ours | fsynced, on a disk in memory | 95 to 280 | 65 with franz-go | yes |

It is too high for a load that is lighter than the one it assumes, and one slow spell in its 2 s makes its range very wide.

**The one like-for-like comparison** is the main job on separate machines: 4 shards × 2, 12 brokers, fsynced sources, 250,000 events/s. `doctor` measured round trips of 1.6 ms,
fsyncs of 0.5 ms, and acknowledgements of 7.8 ms at the median and 9.5 at the 95th percentile. It said **45 to 90 ms,** and five runs of 60 s had p99s of **80, 87, 88, 70 and 69.**
They had not yet been verified when this was written. The brokers' first minute had 135. All five are inside, but the low end was their median, and earlier sets of machines had 114 to 204. An idle broker has almost no tail. So we added 15 ms
to the low end and 50 to the high end, which makes that estimate 60 to 140. Those two numbers are fitted to this one set of machines, and every estimate in the tables above is without them.
The estimate for posted events was 30 to 60 ms; earlier runs on such machines had 45 to 77.

## Wrong guesses

- **With Kafka's defaults it first advised more brokers,** and only then `num.replica.fetchers`, which costs nothing. Settings now come before hardware.
- **Percentiles do not show a host that stalls.** A probe that waits holds back the next, so a broker that is stopped for half of the time has one slow sample in
  dozens. `doctor` also compares the share of the time that went to very slow answers: 50% against its peers' 1%.
- **A slow broker raised the estimate for posted events** to 1,900 ms, because brokers stand in for the network while no node runs. Outliers are now left out of that.
- **A new broker's first writes are slow.** Its fsync seemed to take 6 to 9 ms in a first run and 1 to 2 in the next, on a disk in memory. The first 2 s of writes no longer count.
