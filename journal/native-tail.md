# The tail of native topics at a million events a second

**The problem.** An embedded ledger held 1,000,000 posted events/s, but on native topics its p99 was 330 to 1,417 ms. And 2 shards × 2 answered 3 to 5 ms later than `cf65cf9` had.

**The method.** Three fresh 32-core AMD EPYC VMs, A, B and C, with the prebuilt RocksDB and `bench`'s own client. Each figure is one run on a new ledger after 2 s of warm-up, unverified unless it says so. Times are in ms.
Compare only within one VM: C took a tenth to a fifth more CPU for the same work than B. The branch `tails-trial` has the scripts and switches: `5ef75fc4` for A, `b305ff27` for B and `77b5c3ea` for C.

## The embedded ledger

There were three causes.

1. **One request became one epoch, and one thread declares it.** The client sends 10,000 events at once, and declaring those took 17 ms. An acknowledgement waits for the earlier plans, and a producer has only five requests
   in flight, so late acknowledgements made the next requests larger. A lone node now cuts a burst into epochs of 4,096 events, which pass through the stages side by side.
   They grow with the unfinished events, so the top rate keeps its large epochs.
2. **Our Kafka consumer starved partitions.** With epochs done in 23 / 34, a partition still waited 153. A full response had all of some partitions and none of the others, and that did not count as a backlog.
   So the consumer rested, and its next fetch was small again. The same consumer reads a ledger's sources from an outside Kafka.
3. **`bench` parsed each native result twice,** on one task. This and the second cause were the measuring client's, so stock consumers gain nothing by their cures.

Produced events under way were also subtracted twice in judging whether a batch is full. That was not timed alone.

| 1,000,000/s, 40 million wallets, on disk | VM | seconds | p50 / p99 | the median epoch | a partition's longest wait | CPU, µs an event |
| --- | --- | --- | --- | --- | --- | --- |
| as it was; the VM's first run | A | 10 | 1,442 / 2,966, and fell behind | 193 | 2,735 | 12.6 |
| results parsed once, in tmpfs | A | 25 | 132 / 473 | 66 | 521 | 9.0 |
| results parsed once, and full batches judged rightly | B | 14 | 81 / 164 | 43 | 168 | 8.0 |
| and bursts cut into 4,096; the VM's first run | B | 36 | 75 / 348 | 30 | 585 | 9.0 |
| or into 2,048 | B | 14 | 65 / 137 | 27 | 165 | 8.4 |
| 4,096, and an owner's thread for 512 rows, not 2,048 | B | 14 | 58 / 120 | 23 | 153 | 8.0 |
| the consumer mended, with bursts left whole | C | 10, 10 | 159 / 281, 111 / 201 | 91, 65 | 211, 133 | 9.4, 8.8 |
| and bursts cut into 4,096 | C | 10 | 77 / 108 | 41 | 59 | 9.9 |
| **and 512 rows, as chosen;** the first was the VM's first run | C | 10, 10 | 180 / 586, 67 / 118 | 62, 32 | 227, 65 | 10.1, 9.5 |
| **the same by `scripts/benchmark.sh`, after 10 s of warm-up, verified** | C | 30 | **196 / 418, not held** | | 273 | 10.2 |

Cutting bursts takes a third to a half off an epoch's time, and costs about 5% more CPU. The gain of 512 rows is within the noise; alone, on A, it took the posted top rate from 1,660,000 to 1,700,000/s.
Posted events with bursts cut had 35 / 51 at 1,000,000/s on B, and a top rate of 1,830,000/s at 7.4 µs.

**So 1,000,000/s on native topics is held in some runs and not in others, and not in the only verified one.** On a slow VM that rate is close to the top, so a short stall takes seconds to drain.
Each VM's first run was its worst. We suspect [memory that was never touched](fresh-memory.md), which the page cache keeps taking, and did not show it.

## The cluster's regression

2 shards × 2, posted, 250,000/s, four million wallets, 5 s each, on A.

| | p50 / p99 | logged | planned | returned | answered |
| --- | --- | --- | --- | --- | --- |
| `cf65cf9` | 22 / 35, 21 / 33 | 3.7, 3.5 | 6.7, 6.3 | 10.7, 10.0 | 13.2, 12.6 |
| `4d9425b8` | 27 / 41, 25 / 39 | 4.7, 4.3 | 8.6, 7.8 | 13.7, 12.5 | 17.9, 15.7 |
| both replicas append receipts | 25 / 37 | 4.2 | 7.8 | 12.6 | 15.3 |
| no shared fsync | 24 / 36 | 3.8 | 7.5 | 12.2 | 15.1 |
| a thread for each lane | 25 / 39 | 4.2 | 7.8 | 12.7 | 15.9 |
| all three | 25 / 36, 23 / 35 | 4.0, 3.7 | 7.6, 7.1 | 12.5, 11.5 | 15.2, 14.0 |
| **epochs of 3 ms, not 7** | **20 / 31** | 3.4 | 5.8 | 9.5 | 12.5 |
| and two lanes | 21 / 35 | 3.1 | 6.0 | 9.8 | 12.6 |

About half of the regression is [what saves the log servers' CPU](log-servers-fixed-costs.md), and the shared fsync seems the largest part. The rest is a few tenths of a millisecond in each other stage, and is not explained.
Those savings stay. `local up` without brokers now has epochs of 3 ms, where the machine has cores to spare. **That is a setting, and no cure:** `cf65cf9` would gain by it too, and other clusters keep their 10 ms.
On native topics, on B, it took 29 / 46 to 27 / 43 at 250,000/s, and gained nothing at 600,000/s (47 / 67 and 46 / 69). It costs log servers a sixth more CPU, and nodes 7%.

## Busy hosts

To stand for them, 4 shards × 2 took 400,000 native events/s on B, while one node at a time was stopped for 10 to 60 ms, five times a second. The kernel had no `netem`, so there was no round trip.

| | p50 / p99 | the epochs' p98 |
| --- | --- | --- |
| no pauses | 37 / 57 | 33 |
| pauses | 39 / 82 | 52 |
| a sibling takes a lane over after 10 ms, not 25 | 38 / 80 | 41 |
| and both append receipts, and an offer is taken after 2 ms, not 6 | 37 / 76 | 37 |

Quicker takeovers help the epochs, and hardly the clients. We infer that this is because a Kafka client reaches a partition through one node, whose pauses no sibling can hide. The defaults stay.
Two more runs fell behind, with their generators, and the VM's cores waited 540 s for the host in all.

## With a backup

2 shards × 2 took 600,000 native events/s for 20 s on C, with the first full copy in the run and no relay.

| | p50 / p99 | logged: median / p98 | core-seconds that the host took |
| --- | --- | --- | --- |
| no follower | 53 / 130 | 7.1 / 16 | 23 |
| its store on the ledger's disk | 60 / 161 | 9.0 / 24 | 42 |
| its store in tmpfs | 52 / 192 | 6.8 / 21 | 5 |

The follower costs the nodes and log servers no CPU that we could see, and the median moves only when its store shares the disk. The p99 is undecided: without that disk, the slowest epochs still waited for the order log.

## The next limit

At the top, an epoch of 16,000 events came every 9.5 ms, and applying its largest group took about 7.7. The engine's thread was four fifths busy, so it comes next. The profile at 1,000,000 native events/s is flat: the kernel's copies into files lead it, with 7%.
The targets of 2,500,000/s and 4.5 µs are missed, and we found nothing cheap. The top rate of 12 shards was not looked into.

## Wrong guesses

- That checkpoints and their segments made the tail. It was there in tmpfs too, and in every second.
- That a receipt waits to ride with an append. That was never built.
