# Benchmarks of version 0.1

The order log was a Kafka topic then, and sources were not fsynced. [The current figures](../../docs/reference/benchmarks.md) have a page of their own.

The load is [Tallyway's standard one](../../examples/tallyway/README.md), with 40 million wallets and a new seed each time. Latency runs from an
event's scheduled time until a consumer has its result. A rate is **held** if 99% take under 150 ms for 60 s or more. Clusters
have two replicas, Kafka at replication 3, a fsynced order log, and checkpoints running. `verify` passed on every ledger on this page.
Times are in ms, and a run was made once unless it is listed more often. [Earlier runs](earlier-runs.md) have a page of their own, and
shorter, unverified trials are in [the journal](../README.md).

**All machines are VMs on shared hosts, and the same run can differ twofold in p99 from one hour to the next.**

| goal | reached |
| --- | --- |
| **one 32-core machine** | |
| 250,000/s for ten minutes, at a p99 of 75 | 73 for five minutes, which is what its disk holds. Ten minutes gave 90 at `d390a20` |
| 10,000/s at 50 | 35 on a Xeon; 46 to 57 on an EPYC at `d390a20` |
| 750,000/s held, at 12 µs of node CPU a replica | **no:** with a node killed or paused, 400,000/s twice in two on a Xeon, and 450,000/s once in three, at 14.3 µs. On EPYCs, 350,000/s seven times in nine. The disk is the limit |
| 250,000/s under the three hard loads | yes, at 63 to 121 |
| 80% of the uniform load's rate | it seems so: that was not held at 400,000/s either, in one run on a busy host |
| **separate machines** | |
| 250,000/s held while machines fail | yes, on 76 cores with the defaults, and once on 54 with three settings changed |
| 1,000,000/s held | **no:** 600,000/s once and 500,000/s twice in three, while machines failed. It keeps up with 1,000,000/s, at 262 |
| 1.6 times the held rate for twice the shards | 200,000, 350,000 and 600,000/s with 2, 4 and 8, in coarse steps. **16 and 24 were not run** |
| five times the baseline | 30 times, though on other VMs of the same kind |
| **large tables,** at earlier commits | |
| 400 GB, or four billion entries, at 250,000/s | **not run.** A billion held it at 134; two billion gave 152, while a node lost its disk |
| shards of that size on 8 GB, for 15 minutes across a new base | yes, at 117; across a second base, no, at 153 |
| 70% of the rate held with small tables | 75%, from one coarse pair of searches |
| a backlog of 5 minutes cleared within 3 | in 107 s with 250 million entries; with two billion it would have taken about 195 s |
| an hour with flat memory, latency and files | held, at 141; memory levelled off after 30 minutes, and the p99 of ten minutes ranged from 99 to 166 |

![p99 against rate](plots/latency-by-rate.svg)

## One machine

A 32-core VM with 125 GiB and one virtual disk, which also runs three brokers, S3Proxy and the load, with the defaults of `local up`
for 4 shards. Much of its memory had been touched before, which on these VMs costs 2 s a gigabyte the first time. CPU is in µs an
event, and the nodes' figure covers both replicas. "Waited" is the seconds for which its cores waited for the host's, set-up included.

```sh
scripts/benchmark.sh --warmup 15   # and --rate, --load, --seconds, --fault, --shards, --dir, --embedded --cpus 0-7
```

**Old against new,** in turn on one AMD EPYC VM: 350,000/s for 60 s, with a node killed halfway and left down.

| | p50 | p99 | worst second's p99 | longest wait | CPU, nodes / brokers | waited |
| --- | --- | --- | --- | --- | --- | --- |
| `1c4d35e` | 56 | 116 | 250 | 162 | 30.1 / 24.7 | 43 |
| `01a4a4a` | 59 | **121** | 165 | 80 | 29.0 / 28.9 | 103 |
| `1c4d35e` | 90 | 395 | 651 | 268 | 27.4 / 18.2 | 22 |
| `01a4a4a` | 55 | **99** | 119 | 64 | 29.3 / 29.5 | 53 |
| `1c4d35e` | 66 | 172 | 236 | 117 | 30.5 / 23.5 | 105 |
| `01a4a4a` | 46 | **83** | 102 | 55 | 28.4 / 28.6 | 8 |

On another such VM, at the same rate, with a node paused for 20 s instead:

| | p50 | p99 | worst second's p99 | longest wait | CPU, nodes / brokers | waited, with [another run](#many-shards) |
| --- | --- | --- | --- | --- | --- | --- |
| `3dd2ca9` | 49 | **144** | 412 | 207 | 30.7 / 27.8 | 29 |
| `cfc91cd` | 47 | 360 | 553 | 388 | 28.9 / 27.7 | 9 |
| `3dd2ca9` | 45 | **65** | 97 | 65 | 29.0 / 28.1 | 8 |
| `cfc91cd` | 49 | **76** | 94 | 58 | 30.0 / 29.2 | 23 |
| `3dd2ca9` | 49 | **77** | 95 | 63 | 30.0 / 29.0 | 16 |
| `cfc91cd` | 52 | 255 | 387 | 178 | 28.6 / 26.4 | 14 |

The newer commit was worse twice, and we have no series from those runs to say why. The same in turn on a Xeon VM showed no difference:
`3dd2ca9` had a p99 of 149.5, 66 and 80, and `050d757`, the last change of code, of 115, 97 and 74.

The baseline, `12f2cd7`, schedules as Calvin does. [Timed in turn](earlier-runs.md#one-machine) with an earlier commit, it gave 71,000 to
84,000 results/s at most.

**Rates and loads,** each on a fresh ledger for 60 s, on two more such VMs:

| commit | load | rate | p50 | p99 | worst second | CPU, nodes | waited | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `01a4a4a` | standard | 250k | 12 | **18** | 27 | 9.2 | 1 | embedded, on 8 cores |
| `01a4a4a` | standard | 250k | 44 | **73** | 116 | 42.1 | 110 | for 300 s |
| `19850c2` | `one-group` | 250k | 41 | **76** | 109 | 29.5 | 4 | |
| `19850c2` | `moving` | 250k | 51 | **121** | 219 | 34.9 | 71 | |
| `19850c2` | `uneven` | 250k | 43 | **63** | 78 | 35.4 | 25 | |
| `19850c2` | standard | 400k | 96 | 553 | 713 | 29.0 | 120 | |
| `01a4a4a` | standard | 400k | 79 | 481 | 623 | 27.3 | 62 | a node killed |
| `01a4a4a` | `uniform` | 400k | 76 | 166 | 205 | 29.7 | 154 | |
| `01a4a4a` | standard | 450k | 71 | 205 | 485 | 28.5 | 21 | |
| `01a4a4a` | `uniform` | 450k | 104 | 741 | 959 | 28.3 | 116 | |
| `19850c2` | standard | 500k | 169 | 639 | 746 | 27.4 | 216 | |
| `19850c2` | `uniform` | 500k | 85 | 438 | 639 | 28.5 | 7 | |

And at `01a4a4a` on a Xeon VM, with the script's commands issued by hand:

| rate | seconds | p50 | p99 | worst second | |
| --- | --- | --- | --- | --- | --- |
| 10k | 20 | 24 | 35 | 39 | |
| 250k | 60 | 34 | **52** | 144 | |
| 250k | 60 | 50 | **85** | 119 | through four librdkafka producers and consumers; [one producer is slower](../../docs/how-to/outside-kafka.md#configuring-clients) |
| 400k | 60 | 42 | **81** | 108 | |
| 500k | 60 | 73 | 1,237 | 1,868 | still behind from a stall in the warm-up; after that, no second was over 225 |
| 500k | 60 | 246 | 1,327 | 1,524 | the same work took a quarter more CPU, and few cores were idle |

On such a Xeon VM in a quiet hour, at `cfc91cd`, each on a fresh ledger and with the fault halfway. Killed nodes were started again after 5 s.

| rate | seconds | fault | p50 | p99 | worst second | longest wait | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 250k | 90 | a node paused for 30 s | 33 | **59** | 111 | 99 | |
| 250k | 90 | the same | 33 | **58** | 126 | 75 | |
| 250k | 60 | a node's disk wiped | 32 | **60** | 97 | 84 | ready after 6.5 s |
| 400k | 60 | a node killed | 47 | **109** | 150 | 120 | |
| 400k | 60 | a node paused for 20 s | 43 | **84** | 113 | 80 | |
| 450k | 60 | a node killed | 52 | **109** | 160 | 93 | |
| 450k | 60 | the same | 50 | 159 | 340 | 134 | |
| 450k | 60 | the same | 61 | 578 | 717 | 523 | |
| 500k | 60 | a node paused for 20 s | 79 | 7,471 | 7,733 | 3,182 | at `3dd2ca9` |
| 100k | 90 | a node's disk wiped | 28 | **48** | 82 | 73 | 2 shards, 250 million entries, `memory_mib=6000`; ready after 22 s |

In the last, the machine's page cache could hold the tables, and `verify` checked every entry.

An event writes about 950 bytes, half of them Kafka's three copies of sources and results. These disks sustain about 430 MB/s, and
the order log's fsyncs wait when they are asked for more. With the data in memory, an earlier commit gave 109 at 500,000/s and 155 at
650,000/s. The brokers' first seconds under such loads are slow, while Java compiles them on eight cores.

**Faults,** at 250,000/s on that Xeon VM. A node that lost its disk was back in 6.5 s, and no second's p99 was over 67. With both replicas of a
shard killed the worst second was 4,522, and with every node killed 7,045. [An earlier run](earlier-runs.md#faults-at-250000s) also has
pauses and brokers, a burst is [there too](earlier-runs.md#one-machine), and so is what TLS costs.

![p99 by the second, through that earlier run's faults](plots/latency-through-faults.svg)

A replay of 12 s of input at that rate, after every node was killed, took 4.7 to 5.2 s in nine unverified trials. That is 2.4 times the rate at which
it came, and the goal is 3.

### Many shards

At 50,000/s with a million wallets for 15 s, on the Xeon VM while it did other work, at `453029c`:

| shards, of two nodes each | 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- |
| p50 / p99 | 25 / 38 | 30 / 46 | 31 / 59 | 33 / 244 | 61 / 338 |

The last two met [a burst on the S3 server](../fan-out.md#the-archive-when-every-node-tidies-at-once). With that spread out, 32 shards gave 87 and 107.
Since then [the shards list far less](../archive-listings.md). 64 of them, for 60 s on an EPYC VM, in turn:

| | p50 / p99 | | |
| --- | --- | --- | --- |
| `3dd2ca9` | 95 / 475 | 85 / 313 | 89 / 295 |
| `cfc91cd` | 58 / 315 | 67 / 397 | 65 / 303 |

![p99 against shards](plots/latency-by-shards.svg)

## Separate machines

4-core AMD EPYC VMs with 16 GB, about 3 ms apart: one for each node, 11 brokers and one S3 server, and 8 cores for the load. Their
traffic is tunnelled at a cost in CPU. We gave the quietest VMs to the brokers, and changed no setting. `01a4a4a`, with one ledger for each number of shards.

```sh
scripts/machines.sh --host ... --brokers ... --loaders ... --stores ... --nodes ... up   # on every machine
scripts/machines.sh ... bench --rate 600000 --seconds 60 --warmup 5
scripts/machines.sh ... verify
```

**In every 60 s run, one node's machine was paused for 20 s, and then another lost power and stayed down.** "Kafka" is the p99 until a
source's broker had acknowledged the event, which is before Ledgerline sees it. In the order run:

| shards | rate | p50 | p99 | worst second | longest wait | Kafka | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 500k | 71 | 117 | 141 | 85 | 43 | 20 s, no faults |
| 8 | 500k | 71 | 196 | 340 | 184 | 82 | the slow seconds came before the faults |
| 8 | 750k | 92 | 174 | 252 | 166 | 63 | |
| 8 | 500k | 69 | **120** | 247 | 127 | 45 | held |
| 8 | 500k | 68 | **124** | 293 | 172 | 48 | held |
| 8 | 600k | 71 | **130** | 229 | 144 | 46 | held |
| 4 | 350k | 60 | 94 | 110 | 72 | 32 | 20 s, no faults |
| 4 | 350k | 67 | **107** | 140 | 75 | 31 | held |
| 4 | 500k | 87 | 185 | 332 | 213 | 40 | |
| 2 | 250k | 59 | 95 | 134 | 69 | 28 | 20 s, no faults |
| 2 | 250k | 71 | 174 | 240 | 114 | 43 | |
| 2 | 200k | 62 | **110** | 222 | 138 | 41 | held |

In several runs the worst second came within a few seconds of the paused node's waking. It was [rereading its sources](../waking-node.md), which
may be why. It no longer does, but these runs were not repeated.

An hour or two earlier the hosts were busier, and [nodes of 2 cores](earlier-runs.md#rate-against-shards) showed no such growth: they held 80,000/s with 2
shards, and 4 held nothing that we tried. There, 250,000/s was once held through these faults on 54 cores. We could get no more than 43
machines, so 16 and 24 shards were not run. The baseline gave 20,000 results/s at most on 8 shards.

![Rate against shards](plots/rate-by-shards.svg)

### With two billion entries

That is half of Tallyway's 400 GB, and about the most that the disks of 32 machines held. 8 shards, 9 brokers and 6 S3 servers, at
`d390a20`, with `--entries 2000000000 --tune memory_mib=6000`. A node holds two of Tallyway's 32 shards, in 13 to 14 GB of disk.
The ledger was made in 100 s, and every node served within another 110. `verify` checked every event, and one entry in 50.

| rate | seconds | p50 | p99 | worst second | longest wait | |
| --- | --- | --- | --- | --- | --- | --- |
| 125k, these shards' share | 900 | 85 | 217 | 512 | 365 | one shard wrote a new base of 11.4 GB, in 335 s |
| 250k | 135 | 73 | 152 | 221 | 170 | a node lost its disk, and was ready 83 s later |

Neither was held. In the first, Kafka alone took 100 at the p99, and for four minutes another ledger's `verify` shared the brokers'
and the generator's machines. A minute's typical second had a p99 of 208 to 234 then, 118 to 154 in the first five minutes of the
base, and 111 to 244 afterwards. A node's files stayed between 270 and 300, and its memory rose from 2.3 to 4.0 GB as its cache filled.

Then every node was killed for five minutes, at 250,000/s. Results flowed 7 s after they were started, at about 660,000/s. The
backlog was gone after 160 s, but the input had ended after 93. Had it gone on, that rate would have needed about 195 s, and the goal is 180.

### With a billion entries

As many machines, at `ca02dd4`, with `--entries 1000000000 --tune memory_mib=6000`. That is the 125 million
entries a shard that Tallyway's 400 GB come to over 32 shards; here they take 6.9 GB of a node's disk. The ledger was made in
48 s, and a node restored its shard in 25 s. `verify` checked every event, and one entry in 50.

| rate | seconds | p50 | p99 | worst second | longest wait | |
| --- | --- | --- | --- | --- | --- | --- |
| 250k | 180 | 57 | **134** | 248 | 169 | held |
| 500k | 60 | 92 | 258 | 348 | 205 | |
| 250k | 75 | 63 | 171 | 281 | 199 | a node lost its disk, and was ready 30 s later |
| 250k | 35 | 65 | 5,308 | 5,505 | 5,324 | every node was killed |

## An hour

Two of Tallyway's 32 shards at their full size, 125 million entries each, on four nodes of 2 cores and 8 GB. Three 4-core brokers, two S3
servers and the load had machines of their own. `1c4d35e`, with `--entries 250000000 --lanes 2 --tune memory_mib=6000`. The load was
one unbroken run at 25,000/s, which is 1.6 times those shards' share. It was **held, at 72 / 141**, and no partition waited over 280.
`verify` checked every event, and one entry in 50. Sizes are the highest of any node or broker in that time.

| minutes | p50 | p99 | worst second | the worst broker's time stolen | a node's memory, MiB | its files | order log, MB | checkpoint store, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0-10, with new bases | 67 | 121 | 348 | 5% | 3,426 | 173 | 323 | 25.3 |
| 10-20 | 55 | 99 | 178 | 2% | 3,823 | 181 | 83 | 15.7 |
| 20-30 | 73 | 166 | 299 | 10% | 4,818 | 203 | 84 | 16.3 |
| 30-40, with new bases | 76 | 160 | 295 | 11% | 4,880 | 214 | 381 | 29.5 |
| 40-50 | 81 | 141 | 246 | 8% | 4,975 | 205 | 82 | 17.5 |
| 50-60 | 77 | 124 | 172 | 5% | 4,995 | 193 | 79 | 18.5 |

![p99 by the minute](plots/latency-through-an-hour.svg)

- **Bases.** We asked both shards for one in minutes 5 and 35. They wrote 5.8 GB each in 171 s, and then 6.8 GB in 208 s. Minutes 0 to 15
  had a p99 of **117**, and minutes 30 to 45 of 153. The p99 follows the brokers' hosts, and had risen twelve minutes before the second base.
- **Memory** rose for half an hour, and then by 135 MiB in the next, as the entries grew from 250 to about 340 million. Nothing was seen spilled.
- **The brokers' disks** would have filled. So in minute 48 we punched out one follower's copy of the closed segments of sources and results.

**A backlog,** on a fresh ledger there, at `453029c`: every node was killed for five minutes while input went on. At 25,000/s, results
flowed 13 s after the start, and the backlog was gone after 107 s. At 50,000/s it took 171 s. Both times we had planned too little input,
which ended after 100 and 156 s. Had it gone on, the rates drained would have needed about 110 and 180 s.

## What stands in the way of 2,500,000/s

1. **Kafka, three times over.** At 1,000,000/s on these VMs, the sources took 29 ms at the median and 100 at the p99, and the order
   log 18 and 47. Results pass through it too. Every epoch waits for the slowest broker of the order log.
2. **Checkpoints.** All nodes save at once, every 3 s at that rate. [Pacing](../paced-checkpoints.md) has made the next epochs less
   late. Shards list each other's files, though now in turns.
3. **The largest group,** a third of the standard load, runs on one core at 0.8 µs an event. That would end near 3,000,000/s.
4. **Bytes through one planner,** about 105 an event for the node whose turn it is.

## Not measured

More than 8 shards on separate machines, four billion entries, and large tables since the state store's and the checkpoint store's formats and merging
[last changed](../fewer-bytes.md), apart from the backlog, one search and one run of 250 million entries. Metrics cannot be turned off, and were on throughout; a
profile puts them at [0.7% of the nodes' CPU](../observing-cheaply.md#what-it-costs).
