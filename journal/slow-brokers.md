# A broker that is slow but alive

We first only [demoted](#demoting-it) such a broker, and now [sideline](#sidelining-it) it. [Naming it](naming-a-slow-broker.md) has an entry of its own.

## Demoting it

**Problem.** With fsynced sources, a broker whose disk did 100 operations a second delayed its partitions for as long as that lasted: up to 7 s in a
fault of 8 s, at `1768a1e`. Kafka drops a slow follower, but never replaces a leader that sends its heartbeats. A broker whose host is busy also sets the p99.

All runs sent 250,000 events/s through franz-go to 12 brokers on 4-core AMD EPYC VMs, with fsynced sources, and were verified. Each was made once.

**First by hand.** We moved a broker to the end of its partitions' replica lists, and had the new first replicas elected.

| the broker | it leads | it only follows |
| --- | --- | --- |
| has a slow disk: the worst second's p99 of its triple, in ms | 7,012 | 440 |
| has a third of its time stolen: the p99 of its triple | 225 | 222 |

So taking the lead away cures a slow disk, and does nothing for a busy host, since such a broker stays in sync and every write waits for it.
Taking it out of the in-sync replicas cures both. At `28a144e`, a broker with 57% of its time stolen gave p99s of 244, 227 and 222 ms, and with that broker
paused by hand the next run had **90**. So this is the largest gain left for the main job. The nodes do not do it yet, because the only means that we know of for a client is a reassignment.
Dropping the replica gives up a copy of accepted events, which a default must not do. Adding another broker first keeps three copies, but copies up to a week of events,
and breaks the triples. Either also needs our own judgement of which of three brokers is the slow one.

**The choice** (`6307ca6`) is that every node demotes a broker that two different leaders have dropped from their in-sync replicas. That needs no probe, no threshold
of our own, and no polling, as nodes whose requests are slow already refresh their metadata. We considered a probe topic with one fsynced partition on each
broker. It would act sooner, but a trial before this round, which judged brokers by their silence, evicted a healthy one in five runs of seven.

| | longest wait, in ms, with the disk slow for 7 to 15 s |
| --- | --- |
| the nodes demote the broker (`7e27b91`) | 15,040; 14,280 |
| and look again just before they reorder (`f007753`) | 6,998; 6,795; 6,240; 8,052; 5,750; 5,816 |
| and franz-go refreshes its metadata every 250 ms | 1,051; 954; 1,050; 959 |

In the first two rows only one or two partitions waited, but for the whole fault. The others had moved within half a second.

**Wrong guess.** A slow leader drops both followers of a few partitions, and nobody else can then be elected. We reasoned that our reordering had raised those
partitions' epochs, so that the leader could not take its followers back, and narrowed that race. The waits stayed. Sampling the metadata showed that the
followers did come back, after about a second, and that the partitions then moved. But they were *results* partitions, and the slow broker had not yet read that it was
deposed. It went on answering the consumer with empty fetches and no error, and franz-go looks up leaders only after an error or five minutes.
Our settings for Java and librdkafka already refreshed every 100 ms. We kept the second look, as it also stops a stale view from undoing an operator's reassignment.

**What remains.** That second is over the goal of 700 ms. The nodes remember whom they demoted only in memory, and the rights that this needs are broad.

**Quick timeouts had a price too.** On a machine with a load average of 500, a broker that gave the controller 90 ms to answer never rejoined, and controllers
with an election timeout of 500 ms elected nobody for five minutes. `local up` no longer uses the first, and nothing uses the second (`7e27b91`).

## Sidelining it

**Problem.** At `9f36eb2` the main job was held in two runs of five, and a broker with 25 to 65 ms of network delay kept its triple's p99 at 300 to 500 ms
in spite of its demotion. Kafka has no request that takes a live broker out of sync.

The trials below ran one triple of 4-core AMD EPYC VMs with its share of the main job: 62,500 events/s through franz-go over 16 partitions, fsynced, which is 10.5 MB/s
for each broker. The nodes had 2 cores and were 75% busy, so a second's p99 was 100 to 200 ms with no fault. Each trial was made once, and none was verified. Where we read it, brokers lost
under 3% of their time to their hosts. [The runs that count](runs/benchmarks-sidelining.md) came later.

### Three ways out

The slow broker had 25 ms of delay and up to 40 of jitter. "A peer fails" is the longest stall after another broker of its triple was killed.

| way | commit | from the command until it is out | its data | a peer fails |
| --- | --- | --- | --- | --- |
| **throttles** | `d189ba2` | 1.2 to 1.7 s | kept, 226 MB behind | 4.7 s; 14.9 s when it was 490 MB behind |
| a reassignment that removes its replicas | `b1fc12c` | 0.4 s | deleted: 2.3 GB here, and a week of events in production | 33 s, which ended when the peer returned. Copying took 44 s |
| stopping it | by hand, above | one fencing, about 0.5 s | kept, and ever further behind | not measured: a restart, and then all that it has missed |

A reassignment is the quickest, and needs no short `replica.lag.time.max.ms`. But the way back grows with the topics, and so has no bound. Stopping a broker needs control of
its machine, which a Kafka client does not have. We also thought of unregistering it, which would take it out at once and leave it replicating. It cannot register again without a restart.

**The choice** is throttles. Three facts about Kafka make them work, and all three are in the tests on 3.9 and 4.4.

- A follower's throttle spares a replica that is up to date. An earlier trial got round that by giving every partition a new leader. Changing `num.replica.fetchers` does the same
  without an election, as the follower then forgets its lag. That works only for a partition that lands on another thread. We missed this at first, because going from 13 threads to 14
  happens to move all of Tallyway's; tests with other topic names found it (`0041c8e`).
- A follower's throttle lets it fetch again after each quota window, and it was back in sync after 11 s. The *leaders'* throttle never does, because the other follower's traffic counts against it.
- Controllers append to a list setting atomically. So the throttled-replicas lists can hold our records, and the first claim in a list wins its triple. No leader among the nodes
  is needed, and no checkpoint store. Kafka keeps a number's leading zeros, which is how our values are told from an operator's.

With dedicated brokers the nodes had that slow broker named after 0.8 s, demoted after 1.2, and out after 2.2. With a disk of 100 operations a second it took 5 s, as such a broker is also slow to learn of its throttle.

### Keeping it close

A broker rejoins as soon as one fetch reaches a log's end, and must then be kicked out again, which stalls the triple. So it must be fed, and never enough.

| ration | commit | `replica.fetch.max.bytes`; window | lag | with a slow disk |
| --- | --- | --- | --- | --- |
| a rate that covers a quarter of the lag | `d189ba2` | 8 MiB; 11 s | 490 MB and rising, before its first ration | |
| | | 256 KiB; 4 s | 180 to 226 MB | |
| | | 512 KiB; 2 s | 220 to 410 MB, with the slow disk | a partition rejoined 4 times in 20 s, and each cost a second of 270 to 370 ms |
| **one fetch for each thread in a window** | `a2f7f61` | 2 MiB; 2 s | 73 to 107 MB, with the slow disk | none rejoined in 75 s |

All partitions share one rate. On a slow disk the results, which are not fsynced, used it up while the sources' threads waited. A rate of one byte a second cannot overshoot,
since each thread's first answer uses it up. It carries one fetch in each window, which is about 800 KB/s for each partition, so the rate remains for partitions that take more.

That *bulk* rate at first fed only the worst partition and those within a quarter of it, from a lag of 8 fetches on, and fsynced partitions apart from the others. In the main job a broker with a slow network
then fell 880 MiB behind in 300 s, as too few partitions were fed at a time. Since `ac65455` bulk feeding begins at 5 fetches, covers a third of the lag, and takes whichever set of partitions moves the most bytes.
[Such a broker](runs/benchmarks-sidelining.md#a-sidelined-broker-falls-behind) now stayed 59 to 111 MiB behind, and got back there from 517 MiB in 38 s. We have not measured that rule with a slow disk, where the results could again overshoot.

### What went wrong

- **A partition got no results for 65 s.** A leader's high watermark also waits for a replica that is out of sync but was up to date a moment ago. If that replica stops just then, the leader looks
  again only at the next append, and our publisher was waiting for the watermark before it appended. This needs no sidelining: a follower that dies as it is about to rejoin does the same.
  The publisher now sends its batch again (`bd2e75f`). A stock producer would wait 30 s, so the nodes also nudge such a partition by reordering its replicas (`da2b380`).
  We inferred the cause from the offsets and from Kafka's bytecode, and have no test that stages it on a real broker.
- **Trying a slow disk again did harm that nobody named.** Its results partitions went in and out of sync for 40 s while its sources never caught up, and the judge counts such a broker as out.
  A trial now waits while the disk is slow to take its rations, and a broker that is not back in sync within seconds is sidelined again (`9399ed1`).
- **Without demotion our clients' timeouts were too short.** In shared mode a slow broker goes on leading. Behind it, franz-go and Java gave up each request after 200 ms, and were never answered at all.
  They now wait 500 ms (`99d057f`).
- **A restore left one partition's replicas in another order,** in a run of `chaos` on overloaded cores that had nudged dozens of partitions. A nudge was the one change that we did not record first. We infer that its second
  request was lost, or that another node took the swapped order for the true one. The order's parity is now recorded before a nudge, and a restore puts it right. So it also undoes an operator's swap of those two replicas, if that partition was nudged.
- **The command could undo a sideline that worked.** Under `chaos` it had a broker out of 148 of 152 partitions in 10 s, and spent 30 s more on four that seldom took a record. At 60 s it would have failed and
  restored the broker, which is probably how seed 8691335516771927 failed at `30345fb`. After 45 s it now leaves the rest to the nodes.

### When the last broker in sync loses its disk

**Problem.** Broker 0 is sidelined, broker 1 crashes, and broker 2 returns with an empty disk before 0 is back in sync. Kafka elects the empty broker, and the others cut their logs to match,
although broker 1 had every acknowledged event. At first we only documented that.

| option | |
| --- | --- |
| The nodes hold an unclean election as soon as broker 1 is back | Not built. They cannot know which disk is lost. If it is broker 1's, they would lose events that waiting keeps. Nor would it help if the empty broker returns first. |
| The nodes take broker 2 out of the replicas | Not possible: a reassignment ends only under a leader. |
| **A command that runs before an empty broker starts** | `kafka lost-disk`. Only whoever starts the broker knows that its disk is empty. `local up` runs it by itself. |

The command compares the surviving replicas by their last leader epoch, and then by their length, since the longer log alone could be a deposed leader's tail. A follower gives both in its answer to a fetch that
claims to be past its end. The tests stage the loss with and without the command. Without it the nodes raise `source_lost_tail`. A broker of your own that starts empty without the command still loses those partitions.

### The tests on a starved machine

Ten of the 17 tests of sidelining failed in one run of all checks at `8287bdd`, at a load average of 400, where a controller's single write took up to 3 s.

- In two, Kafka dropped a second follower that nobody had throttled, while the brokers' heartbeats were timing out. The nodes brought the sidelined broker back, as they should.
- In at least four, a broker showed a change to the cluster's metadata a minute or more late, or not while the test ran. We infer that its one thread for such changes was waiting for the disk or a core. Pausing a broker or its controller for up to 3 s did not bring this about.
  One was `init`, which gave up after two minutes, and whose error now says why. In the others we kept reading from one broker, and so made the same change again and again. A node or command
  now reads from another broker once it has repeated an accepted change for 2 s.
- In the rest a broker was as slow as that to be dropped, or to show a restore, or was named but never demoted, for which the logs give no reason. One command then reported partitions as idle that Kafka had only not dropped yet.

### What remains

- **If a peer fails while a broker with a very slow disk is out, the triple stalls until the peer returns:** 22 to 27 s in three trials, though in the last the lag was only 85 MB. A disk of 100 operations a second cannot serve that load.
- Two runs of `chaos` with slow brokers, of seeds 41 and 391, once had waits of 54 and 73 s. Their options were not noted, so we could not repeat them. With all faults of brokers, on eight overloaded cores, those seeds passed with waits of 39 and 35 s.
  In the longest stall that we traced, Kafka had dropped a broker with a slow disk, and another was wiped. So for 40 s only the leader was in sync, until the fault had ended and a second copy had caught up. The nodes had sidelined nobody.
- While a broker is out, its triple has two copies, and [a second failure that takes a disk](../docs/how-to/patch-kafka.md#replacing-a-brokers-disk) can lose whole partitions, unless `kafka lost-disk` is run.
- A partition that takes no records stays in sync, because Kafka has no reason to drop it.
