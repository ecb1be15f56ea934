# Measuring on busy hosts

Separate AMD EPYC VMs of 2 and 4 cores, at `1c4d35e`, with 40M wallets and the standard load. These are single trials of 20 to 66 s,
one after another, so the hosts changed between them. Only the last three rows of the second table were verified.
The runs that count are in [earlier-runs.md](runs/earlier-runs.md#rate-against-shards).

## The problem

We wanted the held rate against shards, and chose 2-core nodes so that they would be the limit. The brokers still were. In most readings one
to five of the eleven lost 10 to 45% of their time to the host, and which ones changed within minutes. A busy loop shows none of this: it
lost 0 to 6% on the same VMs. It takes threads that sleep and wake often, as a broker's do.

In a held run of 8 shards at 250,000/s, the median node answered 29 ms after the cut, and the slowest within 74 ms in 99 epochs of 100. The client saw
78 and 145. The rest is spent in the sources and results, whose producers wait for every copy, and so for the slowest of three brokers.

## What did not help

| | rate | p50 / p99 ms | before it |
| --- | --- | --- | --- |
| an idle-priority loop on every core, so that none halts | 300k | 248 / 635 | 118 / 229 |
| the guest polls for 200 µs before it halts, in the last third of the run | 250k | 102 / 214; no better in that third | |
| only the six quietest brokers, with one fetcher, which then share the order log | 250k | 109 / 219 | 102 / 214 |
| 2 lanes, one fetcher and epochs of 20 ms, on three brokers | 25k | 87 / 160, and 152 / 293 | 81 / 123, and 101 / 173 |
| only the 2 lanes, and the noisy broker swapped for a quiet one | 25k | 65 / 109 | |

The last row did help, and became the hour's run. The quiet broker is the likely reason.

## Fewer requests

The 2-core VMs were mostly quieter, so we made them the brokers, and gave the 4-core ones to 4 shards of nodes. Those brokers were then
45 to 77% busy, mostly in the kernel.

| at 250,000/s | p50 / p99 ms | until Kafka had the event |
| --- | --- | --- |
| the defaults | 96 / 219 | 27 / 103 |
| `num.replica.fetchers=1` on the brokers without the order log | 85 / 162 | 20 / 62 |
| and `epoch_interval_ms = 20`, `fetch_interval_ms = 10` | 84 / 150 | 18 / 52 |
| the same, while one node was paused and another lost power | 87 / 144 | 20 / 55 |

Four fetchers keep the order log's fsyncs from holding up other partitions. A broker without it only pays for their requests.

## The choice

The defaults stay. On other brokers, at `453029c`, the longer intervals gave 212 after 172, while two brokers lost 30 and 43% of their time.
One win and one loss in such noise decide nothing, so [sizing.md](../docs/how-to/sizing.md) only mentions the settings.

We did not try a later publisher's hedge, or moving a lane to its faster replica. Nor did we pipeline the publisher: a broker takes a
connection's requests one at a time, so it would gain little. That is reasoned.

## Wrong guesses

- That a lower rate would be held where a higher one was not. Four shards gave 172 at 160,000/s, and a minute later 204 at 130,000/s.
- That a paused node had caused a p99 of 234. In the traces the order log had slowed down nine seconds before the pause.
- That an event takes 167 bytes of a broker's disk. At 25,000/s batches are small, and it took about 280.
