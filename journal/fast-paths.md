# Which fast paths pay their rent

**The problem.** Every new feature must work with every special path in the engine. So a path stays only if, measured alone, it gains a tenth in rate, p99 or CPU on some realistic load and layout, or keeps a promise.
Relays and offers are also judged by each node's messages and bytes. This page collects the verdicts. The linked entries have the machines and the runs, most of which were short and unverified.

| path | measured alone | verdict |
| --- | --- | --- |
| speculation | It took 6 to 9 ms off the median at 16 shards, nothing off the p99, and [cost 5% of the CPU](runs/benchmarks-scale.md#speculation-and-offers). | deleted in `d1408e4` |
| strands | [Several executors on a shard](a-million-a-second.md) were faster, and 320 lines smaller. | deleted in `66c2339` |
| tracks | [At least 1.4 times the rate](tracks.md) with wallets at Zipf(0.99). | kept |
| row forwarding | 12% of the rate with those wallets; see below. On 8 shards the wait to lend [fell from 22 ms to 2](the-short-cut.md), though another change went with that. | kept |
| offers | No rate or p99 on 16 shards, but [a third of the bytes that nodes send](runs/benchmarks-scale.md#speculation-and-offers). On slower links they took the p99 [from 2,048 ms to 606](copies-and-hedges.md). | kept |
| relays | In the simulation of 1,000 nodes, the busiest handles [112 messages an epoch, and not 2,024](fan-out.md). | kept |

Bytes were not counted in that simulation, for relays or for offers.

## Row forwarding

An embedded ledger with three tracks was offered more than it could run, as in [tracks.md](tracks.md#what-it-gains). These are results a second, in thousands.

| | standard | Zipf wallets | every event crosses currencies |
| --- | --- | --- | --- |
| with forwarding | 1,811; 1,846 | 1,589; 1,721 | 833; 903 |
| without | 1,770; 1,806 | 1,437; 1,519 | 745; 830 |

That is only just a tenth, on the layout where a loan costs least. It is still off in two cases, and `status` now says so.

- **With a table that expires,** only a row's owner knows whether it has expired between two epochs. An owner could wait for such rows to come back, but a table of recent ids is shared by nearly every pair of large epochs, so that would be
  off in all but name. It could also lend ahead unless a deadline lies between the two epochs. Its loan must then not depend on whether the row is back yet, which needs a third kind of lent row. We reasoned about both, and built neither.
- **With relays,** every owner would send a request straight to every executor, which is the traffic that relays are there to avoid.

## The planner stays

One shard sees all keys of an epoch. [On 16 shards](runs/benchmarks-scale.md#where-an-epochs-time-goes) a plan took 7 ms at 1,250,000 events/s, and 14 at the top rate, and epochs queued behind lending and not behind planning.
The duty rotates, so it limits no rate. Speculation took 8 ms off that wait and left the p99 where it was, which bounds what a planner for the contended rows alone could gain. So it is left as it is.
Without speculation, [on 12 shards](runs/benchmarks-scale.md#the-top-rate), that wait is the longest stage: 19 ms at 1,250,000 events/s, and 31 to 36 at the top rate. Epochs still queue behind lending.

## An epoch's room follows the load

Each lane used to have an equal share of `epoch_events`. With 16 lanes that is 2,048 events an epoch, or about 200,000 a second, for a lane with one very busy partition, however idle the rest were.
A lane's room is now its share of the last epoch, up to twice what it used there and never under the equal share (`92dea18`). When all lanes are full, that comes to equal shares again.

We rejected giving a lane whatever the last epoch left unused. All lanes would claim the same room at once, for each of the eight epochs in flight. The number of those is still fixed: it is a ceiling that a light load does not reach.
A test shows the shares. **The gain was not measured** on real processes.
