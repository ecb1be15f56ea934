# The figures and sizing rules before 0.2

This is what the manual said until [the runs for 0.2](benchmarks-0.2.md) replaced it.

The load is [Tallyway's standard one](../../examples/tallyway/README.md), with 40 million wallets and a new seed each time. Latency runs from an event's scheduled
time until a client has its result. A rate is **held** if 99% of events take under 150 ms for 60 s or more. Clusters have two
replicas, Kafka at replication 3, and checkpoints running. `verify` checked every result and the final tables.

This page has the p99 of each run, the worse ones too. The journal has the runs in full, with their commits and stolen time:
[the latest](benchmarks-sidelining.md), and [those before](benchmarks-quorum-log.md).
**All machines are VMs on shared hosts, and the same run can differ by half in p99 from one minute to the next.**

## Native topics in three zones

The AMD EPYC VMs are about 2 ms apart, and each zone has a log server. The client is franz-go with [the documented settings](../../docs/how-to/native-topics.md#failover), in consumer groups. RocksDB is the prebuilt one.
We used the quieter of the VMs that we had. [The journal](../zones-on-separate-machines.md) has every run.

| shards of two × cores | events/s | conditions | commit | p99 in ms | slowest event |
| --- | --- | --- | --- | --- | --- |
| 4 × 8 | 600,000 | no fault, five runs | `47ce08f6` | 104, 99, 105, 201, 119 | 414 |
| 6 × 8 | 600,000 | the same, while hosts took up to 38% of a node's time; not verified | `47baa0dc` | 270 to 434 | 1,188 |
| 16 × 4, with 400 GB | 600,000 | ten minutes. A zone is cut off for one, and later another, which also loses power | `f36dc3b3` | 146 | 631 |
| 16 × 4 | 600,000 | the same faults within 190 s, three times. In the first, a load generator's host stalled | `47ce08f6` | 489, 202, 309 | 1,671, 913, 839 |
| 4 × 8 | 250,000 | 13 minutes, for ten of which the checkpoint store is down | `47ce08f6` | 77 | 301 |

```sh
scripts/machines.sh ... bench --rate 600000 --seconds 60 --groups --producers 2 --client-program ./franz-go
```

At 400 GB and 250,000 events/s, where `verify` read one entry in 100:

- After a restart of every node, results flowed in **4.8 to 9.1 s,** most of which is the replay since the last checkpoint. With `checkpoint_interval_ms = 4000` it was 2.4 to 5.3 s.
- Going from 16 shards to 24, most nodes had loaded their tables after two minutes. The switch delayed results by up to **2.5 s.**

128 nodes with small tables were ready 12 s after every process had been killed, against one S3 server. [The journal](../restarts-at-400-gb.md) has these in full,
and also the figures for [one machine](../native-latency.md), and for [the feed, timers, statements, TPC-C and backups](benchmarks-new-features.md).

## Separate machines

These are sets of 29 AMD EPYC VMs, about 2 ms apart: 4 shards of two nodes, 3 log servers and 12 brokers with 4 cores each, and others for
3 controllers, S3 and the load. The client is franz-go, with [the documented settings](../../docs/how-to/outside-kafka.md#configuring-clients). Every run sends 250,000 events/s.

**These runs used Kafka 4.4 with timeouts that [invite it to lose records](../../docs/how-to/patch-kafka.md):** a session of 450 ms, and 200 ms for a lagging replica. Those are now 3 s and 2 s.
This section and those below also predate [the fixes of bugs](../cost-of-the-fixes.md), which added time through Kafka, and [fewer fsyncs](../unsynced-results.md), which took it off again.
A broker that fails now stalls its partitions for about 3 s, and the rows with slow or failing brokers or controllers, which were not measured again, are too good.

| events | conditions | commit | p99 in ms, run by run |
| --- | --- | --- | --- |
| through Kafka, fsynced sources | no fault; hosts took 0 to 8% of the time | `9399ed1` | 80, 87, 88, 70, 69, and on other machines 109, 88, 99, 85, 88 |
| through Kafka, fsynced sources | no fault; busier hosts and slower disks | `7e27b91` | 114, 161, 126 |
| through Kafka, fsynced sources | one broker has a slow network; a slow disk; a busy host | `9399ed1` | 725; 27,263; 248 |
| through Kafka, fsynced sources | nodes, log servers, controllers and S3 servers are paused, cut off and powered off in turn, for five minutes | `9399ed1` | 99 (not verified). The longest wait was 334 |
| through Kafka, fsynced sources | a broker is paused; cut off; powered off; given a slow disk. Busier hosts | `7e27b91` | 201; 144; 153; 148. Its partitions waited 0.6 to 1 s |
| through Kafka, fsynced sources | **a quarter of the job,** on one triple: its brokers are paused, cut off and powered off in turn, for five minutes | `8287bdd` | 130. The longest wait was 1,024 |
| through Kafka, unsynced sources | no fault | `7e27b91` | 88, 113 |
| posted | no fault | `7e27b91` | 68, 71, 63 |
| posted | nodes and log servers fail, one after another | `7e27b91` | 77, 64, 68 |

**Most of the p99 is Kafka's,** which waits for every in-sync replica, once for the event and once for its result.
A program that [only copies](../../tools/trials/README.md#what-kafka-alone-costs) sources to results had p99s of 49 to 58 ms on the brokers of the first row.

```sh
scripts/machines.sh --host ... --log-servers ... --brokers ... --controllers ... --nodes ... --stores ... --loaders ... up   # on every machine
scripts/machines.sh ... bench --seconds 60 --producers 4 --client-program ./franz-go     # or --posted
scripts/machines.sh ... verify
```

## Sixteen shards, and 400 GB

Here there are 32 nodes, 3 log servers and 12 brokers with 4 cores each, 8 S3 servers with 2, and others for the load. The commit is `f5463d6`, and each row is one run. The hosts took 6% of the worst node's time
in the first, and a quarter or more in most others. [The journal](benchmarks-400-gb.md) has the details.

| events | tables | events/s | conditions | p99 in ms | verified |
| --- | --- | --- | --- | --- | --- |
| through Kafka, fsynced sources | 400 GB | 250,000 | 15 minutes, in which a node loses its disk. It was ready 55 s later | 97 | yes, with one entry in 100 |
| through Kafka, fsynced sources | small | 1,000,000 | no fault | 183 | the answers |
| through Kafka, fsynced sources | small | 750,000 | three nodes fail, and one triple of brokers is slow | 307 | the answers |
| through Kafka, unsynced sources | small | 1,000,000 | one node is down, and the generator was itself late | 211 | the answers |
| posted | small | 1,200,000 | no fault | 131 | no |
| posted | small | 1,000,000 | nodes and log servers fail in turn. An S3 server's disk also ran full, which stopped the ledger in the last second | 122, but not held | no |
| posted, to 64 shards with four nodes on a machine | small | 250,000 | one node is paused, just after the ledger's start | 1,868; 127 in the last 40 s | the answers |

"Small" tables have the 40 million wallets and no earlier entries. At 400 GB and 250,000 events/s, a backlog of three minutes was gone 56 s after the nodes were started.

## The highest rates, contention and overload

Here 12 shards have nodes of 8 cores. With 3 log servers and 6 S3 servers, that makes 33 AMD EPYC VMs and 228 cores. All events were posted, the commit is `fc81278`, and each figure is from one run unless it is a range.
The hosts took 2 to 6% of the nodes' time, and 10 to 50% of the worst one's. [The journal](benchmarks-scale.md#twelve-shards-of-8-cores-with-tracks) has the time of each stage.

For a minute in which two nodes and two log servers failed in turn, **1,250,000 events/s were held** with a p99 of 131 ms, and the longest wait was 166 ms. At 1,400,000 the p99 was 156. The answers of both runs were verified, but not the tables.

| load | p99 in ms at 840,000 events/s, for 10 s; answers verified | the most events/s that it finished, for 6 to 10 s; only some verified |
| --- | --- | --- |
| standard | not run | 1,910,000 to 2,060,000 |
| almost no conflicts | not run | 2,300,000 |
| wallets at Zipf(0.99) | 78 | 1,610,000 |
| every event in one conflict group | 88 | 1,010,000 |
| every event crosses currencies | **It falls behind.** | 740,000 |
| the busy accounts change every 3 s | 73 | not run |
| very uneven partitions | 71 | not run |

Offered 4,000,000 events/s for 5 s by clients that hedge without a budget, the ledger finished 1,720,000 a second, which is 84% of its top rate. Its p99 was under 150 ms again in the second after the backlog had gone.

On busier hosts, [`47ce08f6` finished 1,500,000 to 1,650,000](../zones-on-separate-machines.md#the-top-rate), and `cf65cf9` 1,810,000.

## One machine

One AMD EPYC VM with 32 cores and one virtual disk runs every process, the load included. Its host took under 0.5% of the time.
These runs are of `f5463d6`, each for 60 s on a new ledger, unless the row says otherwise. [The journal](benchmarks-one-home.md) has them in full, with the rate against cores and the CPU of each stage.

| ledger | events | events/s | p99 in ms, run by run |
| --- | --- | --- | --- |
| embedded | posted | 1,300,000 | 434, 125, 107 |
| embedded, `3a2b80e` | posted | 1,300,000 | 1,499, 128, 114 |
| embedded, `3a2b80e` | posted, for six minutes | 500,000 | 45. The worst second's was 160 |
| embedded, `3a2b80e` | posted, for 30 s, with `--load zipf-wallets` | 1,000,000 | 77 |
| embedded, `3a2b80e` | posted, for 30 s, with `--load one-group` | 750,000 | 76 |
| embedded, `3a2b80e` | posted, for 30 s, with `--load all-fx` | 750,000 | 3,785. It finished 693,000 a second |
| 2 shards, no Kafka | posted | 800,000 | 60 |
| 2 shards, no Kafka | posted | 1,000,000 | 220 |
| 2 shards, three brokers | through Kafka, unsynced sources | 500,000 | 96 |
| 2 shards, three brokers; one node is paused, and another wiped | through Kafka, unsynced sources, for five minutes | 250,000 | 61. The worst second's was 115 |
| 2 shards, three brokers | through Kafka, fsynced sources | 250,000 | 199 |
| 2 shards, three brokers | through Kafka, fsynced sources, for 15 s more | 100,000 | 153 |

With fsynced sources, three brokers on one disk take nine tenths of that time to acknowledge an event. When one of three brokers was killed,
[earlier runs](benchmarks-quorum-log.md#one-machine-with-the-quorum-order-log) of 4 shards at 250,000 events/s, with unsynced sources, had p99s of 373, 389 and 179 ms.
Kafka then fenced a broker after 450 ms, and now does after 3 s, so expect worse.

**A new ledger flatters.** The embedded one takes 7.2 to 9.2 µs of CPU an event in its first minute of the standard load. After about 95 million events it begins to merge the layers of [its checkpoints](../../docs/how-to/deploy-cluster.md#the-checkpoint-store), and an event took about 11 µs during the first merge.
In the run of six minutes, memory grew from 5.8 GiB after the first to 7.4. An earlier such run (`89797f3`) kept up, but **was not held:** 30 of its seconds had a p99 over 150 ms, and the whole run's was 8.2 s. We do not know why.

With 100 million entries, the embedded ledger of `89797f3` was ready 1.7 to 2.5 s after a kill, and 2 shards gave no result for 3.0 s when every node was killed. It replayed its order log at 580,000 events/s.

```sh
scripts/benchmark.sh --embedded --rate 1300000 --warmup 10
scripts/benchmark.sh --shards 2    # and --brokers 0, --unsynced-sources, --rate, --fault wipe-node
```

[Large tables and more shards](benchmarks-0.1.md) were measured when the order log was still a Kafka topic.

## Embedded or a cluster

One `serve` process has the lowest latency and a fraction of the cost, since it needs no other server and no second replica.
Choose it if the tables fit on one disk, the rates below are enough, events can come over HTTP, and you can accept a
stop while the process restarts, which took 1.7 to 2.5 s with 100 million entries. Its disk is the only copy, so put it on storage that is replicated.

| cores of an AMD EPYC VM | 1 | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| posted events/s with a p99 under 150 ms, [for 8 s](benchmarks-one-home.md#rate-against-cores), not verified | 118,000 | 290,000 | 580,000 | 1,030,000 | 1,450,000 | 1,500,000 |

Those are the highest rates that we tried, on a new ledger. On 32 cores, 1,300,000 events/s were held for a minute in four runs of six. [Six minutes at 500,000](#one-machine) were held in one run, and had stalls of seconds in an earlier one.
When every event crossed currencies, it finished 693,000 a second.
Allow 11 µs of CPU an event, which is what it takes while it merges checkpoints, and 240 bytes of writes before any merging. With 40 million wallets it used 7 to 8 GiB of memory.

Choose a cluster to go on through the failure of a machine, to read from Kafka, or for tables beyond one machine.

## What one event costs

| | at 250,000/s | at 750,000/s |
| --- | --- | --- |
| a node's CPU, for each replica | 17-21 µs | 11-14 µs |
| the brokers' CPU, in all | 30-40 µs | 7-9 µs |
| sources and results, on three copies | 490 bytes, for as long as you retain them | the same |
| the order log, on three log servers | about 150 bytes, fsynced, for a minute | the same |
| the checkpoint store | 32 bytes for each new row; 30 for each result, for 12 to 24 minutes | the same |

The brokers' figure is from when they also held the order log and did not fsync sources; [fsyncs take more](#machines). Brokers pay mostly per request, so 7 to 10 cores of them were busy at any rate from 250,000/s to 750,000/s. Keep every
machine under half busy: the tail suffers long before the average does.

## Machines

These layouts [were measured](#separate-machines) on shared VMs. Each shard has two nodes, and every ledger has three log servers. Nodes, log servers and brokers
have a machine each, with 4 cores and 16 GB unless a row says otherwise. Sources are fsynced. [kafka.md](../../docs/how-to/outside-kafka.md#which-brokers-hold-what) says how many brokers to use.

| events/s | events come | tables | shards | brokers | those machines in all | p99 in ms |
| --- | --- | --- | --- | --- | --- | --- |
| 250,000 | posted | 3 GB | 4 | none | 11 | 63 to 77 |
| 250,000 | through Kafka | 3 GB | 4 | 12 | 23 | 69 to 109 |
| 250,000 | through Kafka | 400 GB | 16 | 12 | 47 | 97 |
| 1,000,000 | through Kafka | 3 GB | 16 | 12 | 47 | 183, so it keeps up but misses 150 |
| 1,200,000 | posted | 3 GB | 16 | none | 35 | 131 |
| 1,250,000 | posted | 3 GB | 12, with 8 cores a node and 6 a log server | none | 27 | 131, while nodes and log servers failed |

- **Choose the shards by the tables or by the rate, whichever needs more.** With 400 GB on 16 shards, a node took 13 GB of disk and under 4 GB of memory, and its machine was a fifth busy. A resize needs disk for the old and the new slots together.
- **Four times the shards do not give four times the rate.** Four shards finished at most about 1,100,000 posted events/s, and [sixteen](benchmarks-scale.md) 1,450,000 to 1,830,000. For tables that fit on one server, that is about what one process does on 32 cores.
  Twelve shards of 8-core nodes finished about 2,000,000. Plan for six tenths of the top rate, if the p99 is to stay under 150 ms.
- **Events that all write the same few rows run on one core,** however many shards there are. That allowed [740,000 to 1,010,000 a second](#the-highest-rates-contention-and-overload).
- **Twelve brokers were 60 to 65% busy** at both 250,000 and 1,000,000 events/s, and the slowest of them set the p99.
- **Give the checkpoint store's first location the most CPU,** if you run S3 yourself. It holds all the small documents. One S3Proxy on two cores was idle in normal running, but was the limit when 32 nodes restarted or loaded new slots together.

A slow broker delays the partitions that it holds. A slow node or log server matters much less, as the others cover for it.
On shared hosts, give the quietest machines to the brokers.

A shard of 2-core nodes drains 90,000 to 130,000 events/s, and holds about a third of that within 150 ms.

If the brokers are over half busy, send them fewer requests: `epoch_interval_ms = 20` and `fetch_interval_ms = 10`.
That helped in [one trial, and not in another](../busy-hosts.md).

## Log servers

Three were enough for 1,200,000 events/s, at which their 4 cores were half busy. Every epoch waits for an fsync on two of them, so give each a disk with quick fsyncs that nothing else
writes to, and cores that no limit throttles. Each keeps about 50 bytes an event, normally for a minute. Up to 32 MiB/s, it [writes them twice](../../crates/order-log/README.md#disks-and-memory) to save fsyncs.

The log is not trimmed while the checkpoint store [is down](../../docs/reference/runbooks.md#ledgerlinecheckpointslate). A disk of 50 GB holds an hour
at 250,000 events/s. [A full one](../../docs/how-to/recover-order-log.md#a-full-disk) only makes events wait.

## Memory and disk

Divide these by the number of shards.

- **Tables that are read all the time** should fit into a third of `memory_mib`, and so be [resident](../../crates/state/README.md#resident-tables). They take their key and
  value plus about 15 bytes a row, which is 2.7 GB for Tallyway's 82 million accounts and limits. On disk, allow as much again.
- **Tables that are mostly checked for absence** need 2.5 bytes a row there, and their size on disk twice over, for
  compaction. Four billion Tallyway entries take 10 GB of memory and 200 GB of disk.

Then add 1 GB to each node for what no checkpoint holds yet. [Large tables](../../docs/concepts/storage.md) has the details.

## What stands between this and 5,000,000 events/s

More machines alone are unlikely to get there. At [our top rate](benchmarks-scale.md#the-top-rate) of about 2,000,000 posted events/s, no machine was over half busy. These are the limits that we see.

1. **Every epoch waits for all shards** to lend their rows, run its events and return the rows, and only two epochs do so at once. That takes 0.5 µs for each event, and 0.43 with no conflicts at all, where 5,000,000 a second allow 0.2.
   Epochs of twice the size did not help. We have not found which part of that work is the limit, nor how much of it is due to the busiest host.
2. **Latency gives out at about two thirds of the top rate.** Epochs grow with the rate, and each stage with them. The longest is then the wait for the one shard that plans the epoch, which takes about 1.2 µs for each of its events.
3. **The largest conflict group is applied on one core.** It holds over a third of the standard load's events. The next epoch waits only while those are unpacked and applied,
   and [not while their rows are encoded](../decoded-rows.md). The top rate above was measured before that change.
4. **Through Kafka, the brokers come first.** Twelve of them kept up with 1,000,000 events/s, but not within 150 ms.
