# Naming a slow broker

**Problem.** Two thirds of the p99 passed before the ledger saw an event, and one slow broker took it from about 110 ms to between 300 and 500. Nothing said so: the nodes timed
only their own epochs. [Demotion](slow-brokers.md) waited for Kafka to drop a broker from the in-sync replicas, which a busy host or a delay of 10 ms never brings about.
The latency of writes cannot tell which broker it is either, because each write waits for all three.

## What is measured

| option | |
| --- | --- |
| A probe topic, with one fsynced partition on each broker | Not built. It needs a topic and rights on shared clusters, and adds fsyncs to a disk that is short of them. |
| Kafka's own verdict: two leaders have dropped the broker | Deleted with demotion, and not kept as evidence. It is also true of a sidelined or restarted broker, and the probes named every case below without it. |
| **`DescribeProducers`, for no partition and for the source partitions** (`14ef5ae`) | The first is a ping. For the second a broker takes each partition's lock, which it holds during an fsync, on followers too. It needs only `Read`. Tests confirm that on Kafka 3.9 and 4.4. |

Three nodes each send every broker 40 pings and 20 disk probes a second, and send their opinions to all nodes over the mesh. On an idle local cluster a probing node used 1.2% of a core more than the one that did not probe.
Each broker used 1 to 9% of a core more than with the nodes paused, which also stopped their other requests.

## How it is judged

Every 200 ms a prober takes each broker's quickest ping, its slowest quarter of pings, and the disk probes' excess over those. Each feeds a score that rises by at most 1 when the broker takes twice its peers' time
and a margin, and otherwise falls. At 4.5 the prober votes. So one pause of half a second does not count, and mild slowness needs no second window.

The figures are from one recording of 230 s: three brokers on shared 4-core VMs, 62,500 events/s through franz-go with fsynced sources, and no sidelining. Stolen time was not recorded, and the results were not verified.
We replayed the probers' readings through each version of the judge, so the last two columns are tuned on this data. The conditions of the network and disk took effect up to 0.3 s before their times were noted.

| one broker had | seconds with a p99 over 150 ms | its slow pings, against 5 to 8 ms | seconds until named, `bb10d11` | less the prober's own stalls, `c927aa6` | and voting at 4.5, as now |
| --- | --- | --- | --- | --- | --- |
| 10 ms of delay | 7 of 7 | 17 | 1.0 | 1.0 | 1.0 |
| 25 ms of delay, and up to 40 of jitter | 12 of 12 | 63 | 0.6 | 0.6 | 0.9 |
| a disk of 100 operations a second | 9 of 9 | 579, and 3,780 more for the disk | 0.6 | 0.6 | 0.8 |
| real-time hogs on half of each core | 10 of 10 | 43 | 0.9 | 0.9 | 1.1 |
| stops of 50 ms, for half of the time | 10 of 10 | 49 | 0.8 | 0.8 | 1.1 |
| 8 ordinary hogs on its 4 cores | 7 of 10 | 26 | 6.1 | 5.2 | 5.4 |
| 32 ordinary hogs | 8 of 10 | 17 | never | 4.1 | 4.1 |
| stops of 15 ms, for 30% of the time | 3 of 10 | 17 | never | 3.2 | 3.7 |
| stops of 5 ms, for a third of the time | 0 of 10 | 9 | never | never | never |

A broker was cleared within 3 s of recovering. No healthy broker's score passed 2, not even in the first minute of cold brokers. With a whole cluster and its load on four saturated cores, where slow pings took 27 ms, none passed 1 in 100 s.

We tried a multiple of 1.5 in place of 2. It named the 32 hogs only with a margin of 4 ms, and then barely. The probers' own stalls were the larger noise: they add to every broker's time alike, and the multiple then doubles them.
Taking off three quarters of the quickest broker's time cures that. Adding half of the disk's wait to the pings named the hogs twice as soon, but it would count the fsyncs of a broker that is catching up, so we left it out.

## Wrong guesses

- **That a ping needs no disk.** A slow disk ties up all of a broker's request threads, and then pings wait too. Our first test blamed the network for a slow disk. The disk is now blamed if its excess is half of the pings'.
  For the first half second, a very slow disk can still be called a slow network.
- **That the slowest pings show a delay of the network.** On a busy machine, 10 ms of it hid in their noise. The quickest ping has almost none, so it got a score of its own (`bb10d11`).
- **That a score of 4 needs a pause of 800 ms.** One of 450 ms can touch four slices, so the vote now takes 4.5.
- **That only its disk would make a returning broker look slow.** One that restarted under load was named for 1.6 s, with pings 16 ms late, before Java had compiled its code.
  A broker now gets wider margins while it catches up, and for a minute after it was away. A replay of that run names it no more.
- **That a slow broker stays in the metadata.** With short heartbeats Kafka fences it again and again, so its scores now outlast three seconds without an answer.
- **That the newest timestamp of a batch would do** for the time before the ledger. On the saturated machine the three medians added up to 165 ms, against the 231 that the client measured.
  We now time a random record, and weigh each sample by its events (`7c32634`). The sum is still short, at 140 against 169, as it leaves out the result's way to the consumer.

## What remains

A slow link between two brokers names nobody. A broker that is alone in its rack, and is late by a constant from before a node starts, is taken for a far one.
The simulation of real nodes runs the probes too, and takes about a third more CPU for it.

## Revisited: a new cluster's first traffic

In [the runs on 24 brokers](runs/benchmarks-sidelining.md) at `9399ed1`, three healthy brokers were sidelined within 15 s of their first load, for being 17, 29 and 106 ms slower than their peers. Their hosts took
under 1% of their time, so we blame Java's warming up. Each was sidelined again within 3 s of getting its leaderships back, up to three times, since a broker that only follows never warms the code
that takes writes. Our calibration had missed this, because it had only three brokers to be unlucky with. The wider margins now hold for the first 45 s of a new cluster's traffic, and run out only while a broker
leads. The judge knows a new cluster by its sources having no producers yet, so sources that only producers without idempotence write to keep the wider margins for good.

## Revisited: `doctor` missed a stalling host among busy peers

In the full check at `884d92e`, `doctor` did not name a broker that stalled for 62% of the time, because its peers stalled for 21 and 30%. The rule asked for twice their share and 20 points more, which no broker can reach once they pass 40%.
A server is now also named if it loses a third of the time that its peers keep. That threshold is reasoned from this one run, and the test is unchanged.
