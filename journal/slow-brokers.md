# A broker that is slow but alive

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
