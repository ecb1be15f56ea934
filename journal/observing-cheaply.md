# Observing without slowing down

Operators need hot keys, rejections by reason and source lag. Each has an obvious form that costs something for every
event. The choices below were reasoned; the alternatives were not built.

| need | not chosen | chosen |
| --- | --- | --- |
| hot keys | Count every declared key in the planner: one more pass over all keys, and a small epoch has no key that stands out. | The planner hands over the written keys of one transaction in 32, and of 16 at most. The shell keeps 2,048 counters, which halve every 10 s. The cost per epoch is bounded, and any node sees the whole ledger. |
| rejections | A labelled counter per event. | The job that writes results tallies its batch. Only a rejected event costs a lookup. |
| lag in seconds | Carry timestamps through the order log; or remember when each end offset was seen, which a restart forgets. | Every 5 s, ask for the partitions' ends. Only where an event has waited since the last look, fetch its batch for the timestamp. |
| latency in the console | Read the histograms, whose buckets are a factor of two apart. | Keep the last two seconds' epochs exactly. |

**Measured.** `perf record` of `demo --rate 50000` for 10 s, with Prometheus scraping every 2 s, on a 32-core Xeon (Emerald
Rapids) VM shared with builds, at the commit that added this file. The functions of the metrics, the hot keys and their
hash took about 0.5% of 8,000 samples, not counting allocation or what was inlined into the engine. That process includes
the load generator, and its epochs are small, so the figure is only rough. No run compared held rates with and without.

**What is given up.** A key under about 0.5% of events is not reported. A shard samples only the epochs that it plans,
so with many shards each node's estimate is coarser.
