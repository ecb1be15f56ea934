# A node that wakes reads no sources until it has caught up

**Problem.** On separate machines, a run's worst second often came soon after a paused node woke. Nothing should wait for such a node.

We traced every epoch on nine AMD EPYC VMs: 2 shards × 2 and three brokers, of 4 cores each. One node was paused for 20 s, three times in a run.
All of these trials are unverified. At 180,000 events/s, with one broker short of CPU, the other nodes' epochs took this long, in ms:

| mean in each second | -2 | -1 | woken | +1 | +2 | +3 | +4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first pause | 57 | 68 | **181** | **217** | **183** | 117 | 100 |
| second | 75 | 76 | 88 | 50 | 60 | 75 | 65 |
| third | 42 | 36 | **96** | **116** | **90** | 45 | 49 |

So the harm began at once, before the node had jumped or replayed anything. In the first pause, whose stages we read, the time went into the
order log. The woken node was still following its sources, from where it had stopped, and filled the buffer of each of its 32
partitions at full speed. Its sibling had ordered all of that long before.

**Choice** (`3015edb`). A replica pauses its sources once a sibling has taken the lane beyond its window. It takes a few fetches to learn that,
so a backlog is also fetched in pieces that begin at 512 KiB and double.

| | before | after |
| --- | --- | --- |
| those VMs at 140,000/s: MiB that the node took in from everybody, in 1.9 s after waking | 133, 123, 125 | 138 while it replayed 560 epochs; 47, 41 |
| there, the others' epochs in the second before and the second after, ms | 38 and 55; 50 and 62; 41 and 40 | 41 and 51; 41 and 46; 50 and 44 |
| one 32-core Xeon VM at 400,000/s: MiB from Kafka in 1.8 s after waking, replay included | 88, 88, 68 | 54, 57, 52 |

**The bytes fell, but no gain in latency is shown.** Before comparing, we had moved the weak broker to a better VM, to quieten the runs. That
took away the harm in the old code too. On one machine it never showed.

**Wrong guess.** We expected the harm at the *end* of the catching up. A replica within 32 epochs of the rest declares as early as any, and so
passes for alive, though its loans are late. The traces show no such cost, there or with a node held to two cores, so the cure that we had
written was dropped without being run.

## A node that woke alone never woke at all

**Problem.** A node was paused until the order log had been trimmed past it, and its sibling then died. The node met the trimmed log,
and waited for a state sync. But a replica begins one only when it knows of a newer checkpoint, and only peers told it of those.
With one machine's nodes asleep and the other's dead, the ledger stood still although every shard had a live replica.

**How it got past the tests.** Every fault test healed all machines before it required progress, so some peer always knew.

**Options.** The order log's reader could ask the checkpoint store when it meets the trim. That misses the relatives: a shard that is the
sequencer of no lane reads no log, and is stuck on payloads that its peers have dropped, or on an epoch that it never hears of.

**Choice** (`fee2f8d`). A node that has heard of no checkpoint for 5 s lists the checkpoint store's manifests, and tells its replica of a newer one.
We then went through every message between nodes, for other facts that only a peer can supply:

| message | without the peer that sent it |
| --- | --- |
| a payload | Any replica of its sender makes it again by replay, unless a complete checkpoint covers it, which is the case above. |
| an epoch has begun; a checkpoint or the configuration's end is wanted | The order log has the first, and the node that wants the others repeats them. |
| results are published | It is a hint. The publisher reads each partition's end every second. |
| the next configuration has begun; replicas disagree | Each node looks in the checkpoint store. |

**What catches its kind.** `a_node_that_slept_past_the_trim_wakes_though_its_sibling_has_died`, and the simulators' liveness modes.
