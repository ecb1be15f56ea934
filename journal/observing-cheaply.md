# Observing without slowing down

Operators need hot keys, rejections by reason and source lag. Each has an obvious form that costs something for every
event. The choices below were reasoned; the alternatives were not built.

| need | not chosen | chosen |
| --- | --- | --- |
| hot keys | Count every declared key in the planner: one more pass over all keys, and a small epoch has no key that stands out. | The planner hands over the written keys of one transaction in 32, and of 16 at most. The shell keeps 2,048 counters, which halve every 10 s. The cost per epoch is bounded, and any node sees the whole ledger. |
| rejections | A labelled counter per event. | The job that writes results tallies its batch. Only a rejected event costs a lookup. |
| lag in seconds | Carry timestamps through the order log; or remember when each end offset was seen, which a restart forgets. | Every 5 s, ask for the partitions' ends. Only where an event has waited since the last look, fetch its batch for the timestamp. |
| latency in the console | Read the histograms, whose buckets are a factor of two apart. | Keep the last two seconds' epochs exactly. |

## What it costs

**About 0.7% of the nodes' CPU, with a scrape every second.** Metrics cannot be turned off, and we did not add a switch
just to time them. So no run compares held rates with and without, and the figure comes from a profile.

All runs: 2 shards of 2 replicas, one broker, a million wallets and the standard load at 50,000 events/s, verified.
The code was `7ec3dd4` with a small change to `status`. The machine was a 32-core Xeon (Emerald Rapids) VM shared with
builds and other trials, at a load average of 50 to 60, and our processes had the lowest priority.

`perf record -e cpu-clock -F 499 --call-graph dwarf` watched all four nodes for 40 s, while each was scraped once a
second. A sample counts if any frame of its stack, inlined or not, is in the code of that row. So what that code
allocates, and its time in the kernel, count too. Of 25,980 stacks, 13% were cut short and may hide a little more.

| work | samples | share |
| --- | --- | --- |
| sampling and counting hot keys | 64 | 0.25% |
| each epoch's trace, histograms and counters | 46 | 0.18% |
| answering scrapes | 34 | 0.13% |
| looking at source lag, and committing positions | 22 | 0.08% |
| counting rejections | 7 | 0.03% |
| **all** | **173** | **0.67%** |

Only the last of these grows with the events in an epoch, so the share should fall at higher rates. Timed alone on an
idle node, a scrape of 23 kB took 0.3 ms of CPU.

We also alternated runs of 20 s without and with the scraper. They show only that the machine's noise is far larger than
the effect: a starved node runs fewer and larger epochs, which cost less for each event.

| nodes' CPU, µs an event | first | second | third |
| --- | --- | --- | --- |
| without the scraper | 20.7 | 42.5 | 37.7 |
| with it | 27.0 | 29.3 | 31.8 |

## What is given up

A key under about 0.5% of events is not reported. A shard samples only the epochs that it plans,
so with many shards each node's estimate is coarser.
