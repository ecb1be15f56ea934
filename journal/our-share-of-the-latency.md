# Our share of the latency

**Problem.** Through Kafka, the median was 20 to 30 ms above that of [the floor](../tools/trials/README.md#what-kafka-alone-costs), and the goal is a p99 at most
30 ms above the floor's. **We took about 4 ms off the median, and did not reach that goal in these trials:** the gap at the p99 was 46 ms.

All trials ran on separate AMD EPYC VMs: one triple of 4-core brokers, 4 shards of two 2-core nodes, three log servers, 1M wallets, fsynced sources and franz-go.
The rate was 61,000 events/s over 13 partitions in all 8 lanes, which is what one triple has in the main job. So epochs were a quarter of their usual size, and we scaled the
thresholds for offers and speculation to match. The hosts stole 0 to 3% that hour. Where it says *frozen*, a real-time process took all of a machine's cores for 5 or 6% of the time,
in bursts with a mean of 8 ms and a limit of 50. That only imitates a busy host. Times are in ms, as p50 / p99. Only the comparison with the floor was verified.

Runs in turn differ by more than anything that we hoped to gain. So `e917b7f` has switches that all machines turn together every three seconds, within one run, and a timer for
each wait. `d632a63` removes them.

## One event's waits

| wait | quiet | frozen |
| --- | --- | --- |
| the producer's, until Kafka has the event | 17 / 51 | 17 / 68 |
| the fetcher rests between two fetches, of which an event sees a part | 6 / 10 | 5 / 18 |
| from the fetch to the cut | 2 / 10 | 2.5 / 17 |
| from the cut until the batch is read back from the order log | 5.5 / 9 | 5.5 / 32 |
| from the epoch's beginning until it is planned | 9 / 19 | 11 / 53 |
| until its rows are lent | 9 / 20 | 16 / 60 |
| until it is answered | 12.5 / 24 | 21 / 66 |
| from the answer until the publisher sends it | 0 / 34 | 0 / 38 |
| from the answer until Kafka acknowledges it | 7 / 53 | 7.5 / 50 |

A sequencer never waits for its previous append, and at the median the publisher does not wait for its previous request. What we add to the floor is half an epoch and a fetch
before the cut, about 9 ms, and the epoch itself. No wait stands out. The tail comes from an epoch's needing every lane: a pause of any leading replica or any lane's Raft leader
delays it, for up to the 25 ms of a takeover or the 50 ms of an election. Those bursts are mostly over before a stand-in could have helped.

## Options

Each group of rows is one frozen run, with 20 to 32 seconds for each row. "Epoch" is from its beginning to its answer. "Event" is the median of the seconds' p99s, from end to end.
**Rows of like settings differed by up to 10 ms in either p99,** so only the epoch's median is precise.

| option | epoch | event | |
| --- | --- | --- | --- |
| as it was | 21 / 66 | 116 | |
| the publisher's sibling waits 150 ms, and not 30 | 19 / 63 | 116 | **kept, at 100** |
| that, and every payload goes to both replicas | 18 / 60 | 115 | |
| both, and the publisher does not wait for the followers | 17 / 65 | 108 | |
| both, and a fetch every 2 ms, and not 5 | 16 / 52 | 106 | |
| both, and one log server and one replica of each shard lead all lanes | 14.5 / 52 | 106 | |
| **second run:** as it was | 21 / 60 | 122 | |
| both, and a fetch every 2 ms | 18 / 62 | 118 | |
| and an epoch every 6 ms | 21.5 / 62 | 112 | |
| **third run:** both, and a fetch every 2 ms | 17 / 57 | 113 | |
| and a takeover after 12 ms | 16.5 / 57 | 112 | |
| and a takeover after 60 ms | 18.5 / 58 | 107 | |
| and one log server leads all lanes | 15.5 / 52 | 112 | |
| and the publisher does not wait for the followers | 18 / 57 | 109 | |
| **fourth run,** at 110,000 events/s: only the longer wait of the publisher's sibling | 24 / 69 | 112 | |
| and an offer is taken after 2 ms, and not 6 | 23 / 68 | 116 | |
| and payloads of up to eight times the size go to both replicas | **19** / 76 | 116 | **kept,** with 6 ms |
| every payload goes to both | 20.5 / 67 | 117 | |
| and one log server leads all lanes | 18 / 59 | 119 | |

- **Second copies** (`ecb73cb`) take a fifth off the epoch's median on busy hosts. They [lose near the limit](copies-and-hedges.md), so they are sent only while epochs have under
  5,000 events. We did not measure what they cost in CPU at 250,000 events/s.
- **The publisher's hedge** (`f0418ee`) fired whenever a *broker* took over 30 ms. The sibling then sent that broker three more requests every 10 ms, and often raced the leading replica.
  Waiting longer halved those reads. In the quiet run it took the p99 until Kafka had a result from 53 to 28, and in frozen runs it changed nothing that we could see.
- **Pipelining the publisher** was not built. Not waiting for the followers, which is unsafe, bounds what it could gain, and that is within the noise.
- **One log server for all lanes** gains about 2 ms at the median and 5 to 8 at the epoch's p99, as an epoch then needs one leader and not three. It would also put all of the log's traffic on that
  server. It was not kept. A shard's lanes gather on one replica by themselves, after its first takeovers.
- Quicker fetches cost a third more requests for about 2 ms, and brokers that are busier than these would lose by it. Shorter epochs only queued. Running jobs on the engine's thread gained nothing.

With both changes, frozen, in turn with the floor for 30 s each: 52 / 117, 52 / 114 and 52 / 113, against 23 / 71, 27 / 272 and 23 / 67. `verify` passed. The floor's second run had a stall of 873 ms.

## Following a change of leader

Each broker was paused in turn for 3 s. The longest waits were 831, 627 and 848 ms, and those of a result in our publisher at most 686. In a fourth pause, with debug logs, the nodes learned of the
fencing after 440 to 490 ms, and had their last refusal from a new leader at 520. So our own part is the 50 ms between two looks at the metadata, and we left it. We did not find why other pauses took longer.
Sidelining a broker and restoring it gave longest waits of 268 and 332 ms.

A leader that has not heard of its deposition answers fetches with no records and no error, and an untroubled client looks at the metadata only once a second. So a fetcher now looks
whenever a busy broker falls silent (`50c6722`). That is reasoned, and no test covers it.

## Stalls with no fault

Nodes now [log slow epochs](../docs/reference/runbooks.md#ledgerlineslowepochs) (`1a2b5eb`). The engine notes each thing that comes for an epoch, and keeps the longest gap and what ended it.

**We did not reproduce the stall of 1.1 s** that was seen once, with 750,000 posted events/s on 16 shards, nor that of 671 ms on one machine. We did not run those layouts again. What we found:

| stall | cause | now |
| --- | --- | --- |
| 1 s for a new HTTP connection | The listener's backlog was 128, and the kernel drops further connections, which clients repeat after a second. Clients open many when answers are late. | 4,096 (`90d80c8`), with a test that failed before. It fits the 1.1 s in size, but 32 nodes would need thousands of new connections at once, so we doubt that it was the cause. |
| 1,022 ms through Kafka, with no epoch over 200 | One broker's fsyncs took 460 ms, and the nodes named it. | Not ours. |
| seconds with a p99 of up to 1,327 ms, for 40 s | The nodes wrote new bases to an S3 server on the load generator's machine, which fell behind. | Keep them apart. |
| an epoch of 257 ms on one replica; at 250,000 events/s, two of 491 and 556 ms on one replica | Each waited that long for one payload, and no other node logged it. We suspect TCP retransmissions, and have no proof. | Left, as the sibling covers for it. |
| 3 to 28 s of backpressure, with the README's cluster on four busy cores and `memory_mib = 1024` | Checkpoints are sorted and uploaded at nice 10, and starve. | [They have the usual priority.](paced-checkpoints.md#revisited-neither-pacing-nor-a-low-priority-pays) |

That last one needs cores that are wanted by others all the time. Beside six busy loops, the longest wait was 28 s, and the slow epochs' lines blamed the checkpoint. With every process at nice 10, so that
checkpoints had no lower priority, it was 0.7 s, and there was no backpressure.

## Wrong guesses

- That the publisher's one request at a time was a large wait. The next epoch's results come after the acknowledgement.
- That an earlier takeover would cut the tail. The sibling's own append takes about as long as the rest of a pause, and each takeover makes the two publishers race.
- That 2-core nodes could stand in for the main job's with 180,000 posted events/s. They were overloaded, and that run told us nothing.
