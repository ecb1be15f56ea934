# Benchmarks at 4, 12 and 16 shards

These runs ask whether [the changes for one server](../a-million-a-second.md) cost a larger ledger anything, whether speculation and offers earn their keep, and what limits 16 shards.
[docs/reference/benchmarks.md](../../docs/reference/benchmarks.md) describes the load and defines the terms. Times are in ms. [The last section](#twelve-shards-of-8-cores-with-tracks) has later runs, on other machines and with tracks.

| question | answer |
| --- | --- |
| Does sending keys with events, in place of strands and owners' threads, cost a larger ledger anything? | No. It sends up to 10% more bytes, takes up to 7% less CPU, and its top rate is no lower. |
| Do 16 shards hold 2,500,000 posted events/s? | **No.** They kept 1,250,000 under 150 ms, and finished 1,830,000 at most. |
| What limits them? | The cycle of lending, running and returning rows, with half of the nodes' cores idle. |
| Does speculation gain a tenth in rate, p99 or CPU? | **No.** It takes 6 to 9 ms off the median at 16 shards, and nothing at 4. |
| Do offers? | **Not here.** They save a third of the bytes that nodes send. |

**The machines** were AMD EPYC (Zen 5) VMs with shared hosts, taken as they came. Each node and each of three log servers had one of 4 cores. Their traffic went through tunnels that
use the same cores, and their disks were not slowed. All events were posted, with no Kafka and no hedging, on 40M wallets and two replicas.
**No run lasted over 12 s, so none is a held rate,** and none shows what a ledger costs once it has aged.

**The binaries.** *Old* is `8287bdd`. *New* has the changes from there to `b07ed6c`, but was built before [admission](../admission.md) was merged beneath them, so it has none. It also includes
that day's work on checkpoints, so a difference is not the engine's alone. "CPU" is that of all node processes, in µs an event, so it counts both replicas and leaves out the tunnels.
"Bytes" is all that the nodes' machines sent, for an event.

## Four shards

Three ledgers of 8 lanes took turns on the same machines, so that all had the same age. The nodes were restarted for each of a ledger's three turns, in which it took 250,000 and then 750,000 events/s for 12 s each.
The last turn went on to two higher rates, for 6 s each. The hosts stole 0.2 to 1.5% of a run on average, and 7.4% from the worst machine.

| events/s | | old | new | new, without speculation |
| --- | --- | --- | --- | --- |
| 250,000 | p50 | 27.1; 24.8; 23.4 | 26.9; 26.4; 23.6 | 26.4; 25.2; 24.2 |
| | p99 | 47; 36; 34 | 56; 39; 135 | 39; 38; 38 |
| | CPU | 29.9; 25.9; 23.1 | 28.6; 26.8; 22.8 | 27.9; 24.5; 22.1 |
| | bytes | 1,850 | 2,040 | 1,840 |
| 750,000 | p50 | 119; 64; 45 | 63; 75; 52 | 67; 77; 51 |
| | p99 | 332; 210; 214 | 213; 197; 729 | 166; 167; 668 |
| | CPU | 18.3; 17.0; 16.3 | 17.5; 17.0; 15.8 | 17.4; 17.5; 15.3 |
| | bytes | 1,390 | 1,490 | 1,490 |
| 900,000 | finished; p50 / p99 | 876,000; 65 / 379 | 909,000; 56 / 232 | 914,000; 55 / 151 |
| 1,100,000 | finished; p50 / p99 | 1,049,000; 257 / 469 | 1,070,000; 123 / 399 | 1,087,000; 89 / 320 |
| | CPU | 13.1 | 12.2 | 12.0 |

Up to 750,000/s old and new differ by less than their runs do. All three had begun to fall behind at 1,100,000/s, and nothing higher was tried, so their top rates are known only roughly.

**No run at 750,000/s had a p99 under 150.** In the two that we looked into, two second replicas were on slower machines, at 78% busy where the first replicas were at 45 to 60%. Their epochs took 280 to 460 ms, and their siblings' 30 to 40.
A client that doesn't hedge waits for whichever node it posted to.

`verify` passed on every answer of both new ledgers, which is 54.5 million each, but did not check their tables. **The old ledger was not verified,** as we ran out of time.

## Sixteen shards

There were 16 lanes, four load generators of 6 cores and four S3 servers of 2. **These hosts were busy:** in every run the worst machine lost 12 to 43% of its time, and in the later runs that we looked into it was a node's.

| binary | offered | finished | p50 | p99 | CPU | bytes | stolen: mean; worst | answers verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| new | 1,250,000 | 1,252,000 | 51 | 95 | 21.6 | 1,590 | 1.0%; 19% | yes |
| new | 1,750,000 | 1,753,000 | 135 | 301 | 18.4 | 1,570 | 1.0%; 18% | yes |
| new | 2,100,000 | 1,763,000 | 1,180 | 3,277 | 16.9 | 1,850 | 1.4%; 20% | yes |
| new | 2,500,000 | 1,831,000 | 1,630 | 4,178 | 16.6 | 1,710 | 1.1%; 16% | no |
| old | 1,250,000 | 1,248,000 | 53 | 137 | 22.8 | 1,490 | 0.9%; 17% | yes |
| old | 1,750,000 | 1,574,000 | 913 | 2,146 | 19.6 | 1,730 | 1.7%; 36% | yes |
| new, ten minutes later | 1,750,000 | 1,622,000 | 557 | 1,131 | 19.6 | 1,820 | 1.6%; 12% | no |

The two overloads were cut short once an event had waited 3 s. In those, and in the first run of each binary, a load generator was itself over 30 ms late at its p99, which is part of the latency.
The last row shows that the new binary's lead over the old is within what the hosts, or the ledger's age, can change. No tables were verified, and nor was any run below.

### Where an epoch's time goes

These are the means over all 32 nodes of [`ledgerline_stage_seconds`](../../docs/reference/metrics.md), with the new binary. The last column is the `uniform` load, which has almost no conflicts.

| offered | 1,250,000 | 1,750,000 | 2,100,000 | 2,500,000 | 2,500,000, uniform |
| --- | --- | --- | --- | --- | --- |
| finished | 1,252,000 | 1,753,000 | 1,763,000 | 1,831,000 | 1,992,000 |
| events in an epoch; in its largest group | 13,900; 5,000 | 22,500; 8,500 | 27,400; 10,300 | 26,000; 10,000 | 26,800; 2 |
| time from one epoch to the next | 11.1 | 12.8 | 15.5 | 14.2 | 13.5 |
| `logged` | 6.3 | 7.9 | 8.8 | 8.8 | 16.4 |
| `declared` | 0.4 | 0.7 | 0.9 | 0.8 | 1.8 |
| `planned` | 7.3 | 11.0 | 13.7 | 14.0 | 28.6 |
| `fetched` | 0.2 | 0.3 | 0.4 | 0.4 | 1.3 |
| `lent`, which is the wait for earlier epochs | 1.8 | **53.1** | **71.1** | **65.7** | **47.4** |
| `returned` | 16.4 | **25.3** | **31.0** | **29.5** | **25.8** |
| `answered` | 0.5 | 1.1 | 1.4 | 1.2 | 2.8 |
| nodes' machines are busy: mean; most | 41%; 56% | 47%; 58% | 47%; 62% | 46%; 60% | 62%; 77% |
| an engine's thread runs: mean; most | 19%; 27% | 21%; 29% | 21%; 30% | 20%; 29% | 28%; 40% |
| it waits for a core: mean; most | 8%; 15% | 10%; 18% | 10%; 22% | 10%; 18% | 24%; 43% |
| log servers are busy | 44% | 44% | 40% | 40% | 53% |

**The limit is the cycle of lending, running and returning.** Epochs queue before `lent`, and from 1,750,000/s on `returned` takes twice the time from one epoch to the next, as two epochs have rows out at once.
The order log, the planner, the engines' threads and checkpoints are not the limit, and no node applied backpressure. The time between epochs is 1.4 to 1.5 µs for each event of the largest group, which is
[what running that group costs on one server](../a-million-a-second.md#what-limits-it-now). So that group is the first limit (inferred).

**A second limit is close behind it.** Without conflicts the ledger finished only 1,992,000/s, and 1,928,000/s without offers, at a time when it finished about 1,600,000/s of the standard load. Epochs queued at the same place.
Every epoch then waits for the slowest of 16 shards both to lend and to run, on machines whose engine threads wait for a core almost as long as they run. So on machines like these, running the largest group on several cores
would gain about a fifth, and would not reach 2,500,000/s by itself (inferred). We did not try larger epochs, more cores a node or quiet hosts.

At 1,750,000/s, of the nodes' 18.4 µs the threads for HTTP and the mesh took 5.4, the engine's 3.8, jobs 4.7, and the thread that makes memory ready 1.8. The tunnels took 6.0 more, and the whole machines 33.6.

### Speculation and offers

One ledger's nodes were restarted for each turn, in the order of the rows. Speculation was turned off by `speculate_from_events`, and offers by `offer_from_bytes`. Each turn took both rates for 12 s.
The hosts stole 1.6 to 3.2% on average, and 30 to 43% from the worst machine.

| turned off | 1,250,000/s: p50 / p99 | CPU | bytes | `planned`; `returned` | 1,500,000/s: p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| speculation | 69 / 125 | 22.2 | 1,620 | 16.5; 19.3 | 94 / 159 |
| nothing | 63 / 125 | 23.5 | 1,620 | 9.5; 20.3 | 142 / 240 |
| offers | 60 / 115 | 22.8 | 2,420 | 10.3; 17.6 | 98 / 177 |
| speculation | 75 / 139 | 21.8 | 1,600 | 17.8; 20.7 | 165 / 449 |
| nothing | 66 / 142 | 23.6 | 1,640 | 8.6; 21.0 | 153 / 297 |
| offers | 61 / 117 | 24.2 | 2,400 | 10.5; 17.4 | 63 / 108 |
| speculation | 71 / 130 | 22.6 | 1,640 | 17.1; 19.9 | 122 / 206 |
| nothing | 65 / 118 | 22.8 | 1,600 | 9.2; 20.6 | 182 / 490 |

Speculation takes 8 ms off the wait for a plan, as it should. That shows in the median, but not in the p99, and it costs 5% more CPU.

Without offers, rows came back 3 ms sooner, and latency was lower in every run. The likely reason is that nobody then waits for a payload that went to the slower replica (inferred). The nodes' whole machines took 3 to 4% more CPU.
In a last pair of turns, of 10 s a rate, the ledger finished 1,585,000/s without offers and 1,622,000/s with them, and at 1,500,000/s it had 75 / 249 and 103 / 307. So offers gain no rate here, and cost some latency.
What they are for is bytes, and this network was not short of those: a node sent 0.5 Gbit/s with offers at 1,250,000/s, and 0.75 without.

## Twelve shards of 8 cores, with tracks

These runs ask what [tracks](../tracks.md) and nodes of twice the size do to that limit.

| question | answer |
| --- | --- |
| Are 2,500,000 posted events/s held? | **No.** 1,250,000 were held while nodes and log servers failed, and 1,400,000 missed by 6 ms. The top rate was 1,910,000 to 2,060,000. |
| Do tracks raise the top rate? | With Zipf wallets, by 31%. With the standard load, by 7% at most, which is about what equal runs differ by. |
| Do epochs of 65,536 events? | **No.** Every stage takes longer in proportion. |
| Does each contended load keep 60% of the standard one's rate? | For 10 s, all kept 840,000/s under 150 ms, **except when every event crosses currencies.** That load tops out at 740,000/s. |
| Offered twice its top rate by careless clients, does it finish nine tenths of that rate? | **No.** It finished 84%. |

**The machines** were AMD EPYC (Zen 5) VMs with shared hosts, taken as they came: 24 nodes of 8 cores, three log servers of 6 and six S3 servers of 3, which makes 33 machines and 228 cores. Four load generators had 8 cores each.
There were 12 lanes, 40M wallets and no Kafka. Events were posted in batches of at most 1,000 with an `Idempotency-Key`, and hedged as `bench` does by default. The engine is that of `fc81278`.
"Stolen" is the share that the hosts took from the nodes' machines: the mean, and the worst machine. Both replicas of one shard were among the four machines that lost most.

Each letter below is a new ledger, and its runs are numbered in their order. `verify` passed on every answer of B, C and D, and of E's first three runs, but checked no tables.
**A was not verified, and nor were E's last four runs,** since `verify` opens two files for each client, and the machine allowed it 20,000 of the 38,554.

### A minute with faults

After 15 s of warm-up, a node was paused for 8 s, and then a log server. Then another node was killed and started 6 s later, and then another log server. Every event got its result.

| run | events/s | p50 | p99 | worst second's p99 | longest wait | CPU | stolen | stolen from the worst log server | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| C1 | 1,400,000 | 80 | 156 | 201 | 134 | 22.1 | 4.4%; 16% | 27% | **no** |
| D1 | 1,250,000 | 67 | 131 | 219 | 166 | 22.2 | 3.5%; 15% | 19% | yes |

Eleven seconds of C1 had a p99 over 150, and five of D1. Most of them fell while a log server was away, or just after it came back. The nodes' machines were 30% busy.

### The top rate

Each run measured 5 or 6 s, after a warm-up of 2 to 7. In most of those that fell behind, a load generator was itself 40 to 420 ms late at its p99. "Period" is the time from one epoch to the next.

| run | load and settings | offered | finished | p99 | events in an epoch; in its largest group | period | `logged` | `planned` | `lent` | `returned` | CPU | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 | standard | 1,250,000 | all | 131 | 13,700; 4,900 | 10.9 | 11 | 19 | 3 | 15 | 22.2 | 3.5%; 15% |
| A1 | standard | 1,500,000 | all | 161 | 17,600; 6,500 | 11.6 | 10 | 25 | 18 | 21 | 24.5 | 2.9%; 33% |
| A2 | standard | 2,000,000 | 1,907,000 | 1,004 | 29,400; 11,400 | 16.0 | 25 | 36 | 47 | 31 | 19.6 | 2.9%; 39% |
| A3 | standard | 2,500,000 | 1,958,000 | 4,489 | 27,900; 9,700 | 14.9 | 13 | 35 | 54 | 29 | 19.6 | 3.2%; 43% |
| A4 | standard, cut short | 3,000,000 | 1,964,000 | 6,095 | 27,800; 9,300 | 14.5 | 11 | 34 | 53 | 29 | 19.6 | 2.6%; 44% |
| B2 | standard, `epoch_events = 65536` | 2,000,000 | all | 322 | 42,800; 17,200 | 21.4 | 16 | 48 | 56 | 42 | 22.4 | 3.1%; 21% |
| B3 | the same | 2,600,000 | 2,052,000 | 2,884 | 62,000; 23,900 | 31.5 | 47 | 75 | 76 | 59 | 18.6 | 5.6%; 50% |
| E1 | standard | 2,200,000 | **2,057,000** | 2,015 | 27,600; 10,300 | 13.4 | 13 | 31 | 32 | 26 | 22.2 | 3.9%; 18% |
| E4 | standard, no tracks | 2,200,000 | 1,929,000 | 2,376 | 28,400; 10,400 | 14.7 | 11 | 31 | 43 | 29 | 21.1 | 3.2%; 25% |
| E2 | Zipf wallets | 2,000,000 | **1,609,000** | 3,817 | 29,100; 21,700 | 18.0 | 12 | 30 | 65 | 36 | 18.0 | 3.9%; 18% |
| E5 | Zipf wallets, no tracks, cut short | 2,000,000 | 1,225,000 | 7,045 | 27,900; 20,500 | 22.8 | 10 | 26 | 101 | 45 | 16.9 | 2.6%; 19% |
| E6 | one group | 1,300,000 | 1,012,000 | 3,310 | 27,200; 27,200 | 26.8 | 10 | 21 | 132 | 53 | 20.3 | 2.8%; 16% |
| D3 | all crossing | 840,000 | 740,000 | 3,342 | 30,700; 30,700 | 41.7 | 14 | 29 | 208 | 83 | 23.3 | 2.9%; 16% |
| E7 | uniform | 3,000,000 | 2,297,000 | 4,489 | 28,500; 2 | 12.1 | 12 | 35 | 23 | 23 | 18.9 | 3.9%; 19% |

A mistake in our script left B1 with only some of its load generators, so it is left out. "No tracks" is `cores = 3` on the same machines, after a restart. That also takes away the owners' threads, and shrinks the pools for jobs and checkpoints, so
the difference is not that of tracks alone. With the default, the largest group of every epoch ran on tracks under the standard and Zipf loads, and that of none under the other three.

**The limit is still the cycle of lending, running and returning, but the largest group is no longer most of it.** `returned` takes two periods, and epochs queue before `lent`. With no conflicts at all the ledger finished only 12% more.
The period is about 0.5 µs for each event whether an epoch has 28,000 or 62,000, so it is work that grows with the epoch, and not round trips (inferred). We did not find which work.
No machine was over half busy, and no engine's thread ran for more than half of the time. One machine lost 15 to 50% of its time in each run, and quiet hosts were not tried.

**The wait for a plan is the longest stage below the top rate,** and grows by about 1.2 µs with each event of the epoch. It includes the wait for the slowest lane. It does not limit the rate, but is 19 of an epoch's 50 ms in D1.

### Contention

These followed D1, at 840,000 events/s, which is 60% of C1's rate. **Each lasted 10 s, so none is a held rate.** The hosts stole 2 to 4% on average, and 10 to 29% from the worst machine.

| | Zipf wallets | all crossing | one group | moving keys | uneven partitions |
| --- | --- | --- | --- | --- | --- |
| p50 / p99 | 54 / 78 | **946 / 3,342** | 66 / 88 | 51 / 73 | 48 / 71 |

Against the standard load's top rate, that of Zipf wallets is 78%, that of one group 49%, and that of all crossing 36%. The last two run on one core, so more shards would not raise them, and **neither is near the goal's 1,500,000/s.**

### Overload

In E3, clients with `--no-budget` offered 4,000,000 events/s for 5 s, and 500,000 before and after. They hedged nearly every batch, and 60% of one generator's events were turned away at least once. The hosts stole 4.3%, and 26% from the worst machine.
In the 13 s that the backlog lasted, the ledger finished 1,722,000 events/s, which is **84% of E1's rate.** The generators were up to 1.8 s late.
Every event got its result, and the p99 was 49 ms in the first whole second after the backlog.
