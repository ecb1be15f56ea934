# What an epoch's messages cost a node

**The problem.** On 12 shards × 2 at 600,000 events/s, with 84 epochs a second, I/O and the engine's thread took 22 of 39 µs an event. Each node sends keys, loans and early returns to
every replica of every shard. On one machine with six shards, a node had 35 wake-ups of its engine's thread and 80 of its I/O threads in an epoch, at 25 to 30 µs each. No function had 2% of the profile.

**The method.** Real processes on one 32-core VM at load averages of 60 to 130, run ahead of the other work, for 3 s each, with 200,000 wallets and data in memory. These runs were not verified.
CPU is from `schedstat`, for all nodes together. So differences under a tenth say nothing, and neither do the latencies.

| | I/O, µs an event | its wake-ups an epoch | packets an epoch, with clients' | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 6 × 2, 100,000/s, epochs of 20 ms: 8 I/O threads | 28.0 | 985 | 920 | 30 / 45 |
| one I/O thread | 19.7 | 536 | 914 | 30 / 45 |
| epochs of 10 ms: 32 I/O threads | 37.0 | 665 | 753 | 32 / 57 |
| six threads that steal no work, with 118 epochs a second | 44.0 | 849 | 767 | 24 / 36 |
| 8 I/O threads | 39.3, 34.0 | 742, 732 | 776, 781 | 23 / 39, 22 / 67 |
| **a reading and a writing thread, woken once a step** | 31.6, 32.9 | 523, 522 | 757, 769 | 23 / 37, 21 / 33 |
| 4 × 2, 200,000/s, epochs of 5 ms: before | 14.8 | 312 | 269 | 22 / 37 |
| **the same, and early returns ride along** | 12.1 | 195 | 240 | 24 / 40 |

- **Threads.** We had blamed tokio's stealing of work. But six separate threads were worse than it, as each message then woke its own. What helps is few threads. One would be best, but the hub's nodes
  carry hundreds of MB/s each way, so there is one for every four cores.
- **Early returns ride with the next payload,** if a later epoch has begun, since no answer waits for them. That removes up to a third of the payloads' packets, and removed a ninth of all in the last row.
  They leave at once around checkpoints, scopes, pages and slices, where the next epoch waits for them.
- **Shards take turns at beginning an epoch** 1.25 ms apart, where 12 lanes had been 0.2 ms apart, which is less than a message takes. Not measured alone.
- **The interval is at least 2 ms for each shard,** up to 30, unless batches are full or the last epoch has run. On 12 shards that should halve the epochs and their cost, for 6 ms more of a median of 118.
  It is arithmetic, and was not measured.

## Not built

| option | why not |
| --- | --- |
| Hold the copy for the other replica until the epoch ends, unless its receiver asks for haste | It saves another third on quiet hosts. Where hosts steal time, nearly every link would be asked for haste. |
| Do not wake the engine for a second copy | About 5% of a node's time, by the counts. |
| Declare a batch while it commits | Declaring needs the verdicts on producers' sequences, which change the lane's state, and a poison event would run before it is logged. It would save 2 to 4 ms of 22 to 45. |
| A leading replica beside its log leader | An epoch waits for its slowest lane, and a third of the lanes have no replica in that zone. The log's leaders would have to follow the replicas, with an election each time. |

**Where an event's time goes** on 2 × 2 with two lanes, epochs of 10 ms and a real disk, at a load average of 100. Times are medians in ms from the epoch's beginning, in one run.

| events/s | logged | declared | lent | returned | answered | event: p50 / p99 | log servers, µs an event |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 3.5 | 3.8 | 4.8 | 5.7 | 9.4 | 20 / 35 | 459 |
| 250,000 | 6.1 | 8.2 | 11.1 | 17.1 | 21.8 | 39 / 68 | 4.1 |
| 600,000 | 7.7 | 11.5 | 17.9 | 39.5 | 44.6 | 74 / 225 | 1.5 |

Under load the two rounds of consensus are half of an epoch or less, and the rest is jobs that follow one another. Of an event's time, 5 ms are the load generator's own batching.
