# The order log leaves Kafka

**Problem.** Kafka answers an append when *all* in-sync replicas have it, and an epoch waits for every lane. So the slowest broker set the whole
ledger's latency, and a failed one stopped all results for over a second. On 52 machines, even 10,000 events/s had a p99 of 190 ms.

**Options.** A Kafka topic (`1909e44`), or a Raft group for each lane on log servers of our own, built on openraft (`7e27b91`). Trials before
this round had already ruled out reassigning the topic away from a silent broker, single-copy partitions with a quorum of our own, and BookKeeper.

Both ran in turn on the same 29 AMD EPYC VMs, at 250,000 events/s through Kafka, and both were verified. [The benchmarks](runs/benchmarks-quorum-log.md#through-kafka)
have every run and its stolen time. Times are in ms.

| | Kafka's order log | Raft's |
| --- | --- | --- |
| the mean time until a shard's batches are logged | 14.6, 13.0, 14.7 | 6.5, 7.3, 7.1 |
| the mean wait for the slowest lane and the plan | 7.6, 6.9, 6.7 | 6.1, 5.8, 5.8 |
| the whole p99, with unsynced sources | 161, 135, 170 | 88, 113, half an hour later |
| the whole p99, with fsynced sources | not run | 114, 161, 126 |
| the worst second's p99, when a broker (left) or a log server (right) is paused or cut off | 1,245 and 1,221 | 194, in a run that also had a slow disk and a power loss |

**The choice** is Raft. It halves the time to log a batch, which pays for fsyncing the sources, and a failed log server no longer shows through Kafka's own noise.
It costs three more machines and about 6,000 lines. Kafka's order log was removed in `22bb259`; only a reader of it remains, for `order-log migrate`.

**We removed the loser before we had timed the winner,** and relied on the earlier trial, because keeping both behind one interface would have
doubled the tests of every later change. The comparison above is therefore between two commits, which differ in more than the order log.

**What it did not fix.** With fsynced sources the target was held in two runs of three. Sources and results still wait for the busiest of twelve
brokers, and a program that only copies one to the other had a p99 of 80 to 127.

**What failed on the way.** All of these were found by following the runbooks on real processes, and each now has a test.

- `order-log recover` took a leader that had yet to miss its followers for a healthy lane (`e720226`), and never finished with one survivor of three.
- A node that found the log shorter than what it had seen stopped, but served from the short log after a restart. It now halts the ledger until `recover`.
- After all servers had restarted, a follower could tell a reader that it was at the end before the new leader's first commit (`cda4084`).

**Wrong guess.** We expected the Kafka order log to be far behind without faults. With unsynced sources it was about level with the new default, on these machines.
