# Why this design

All figures here are from early trials, made before the first line of Ledgerline on a shared 32-core
machine. Differences under 20% are noise. We know Calvin from its published design and from
summaries of the paper, and Streaming Ledger from those trials of its public code.

## The problem

Streaming Ledger showed that a stream processor can offer multi-table transactions if each event
declares its keys. Its public runner unions all streams onto one task, and the parallel runner was
never published. The obvious diagnosis is "one thread", and the obvious cure is "more threads".

## Where its time really goes

| Flink 1.9, 40M accounts | transactions/s | with checkpoints | share of time fetching rows |
| --- | --- | --- | --- |
| state on the heap | 134-152k | 104-126k, pausing 1.8-5.5 s | about 65% |
| state in RocksDB | 10-13k | 8-9k | about 88% |

The business logic is under 10% of the time. More parallelism changes nothing, and neither does a key
that takes 15% of the traffic. The bottleneck is that the one thread *fetches rows one at a time*, when
it needs them, although it was told the keys in advance. On rows that are already in memory, one core
runs a transaction in well under a microsecond.

The trials also reproduced two wrong answers (a transfer to oneself creates money, and an abort keeps
changes made in place), and the code lets results leave before they are durable.

## Options

| option | evidence | verdict |
| --- | --- | --- |
| A parallel runner on Flink | One failure restarts the whole connected job, and exactly-once output waits for a checkpoint. | Cannot hold 150 ms through a failure. |
| A database with two-phase commit | PostgreSQL 15 did 8-12k/s on one node with the hot merchant. Locks are held across the commit. | The hot row sets the rate. |
| One replicated state machine | TigerBeetle 0.17 did 71-91k/s on one replica and 30-67k/s on three. | One machine must hold all 400 GB. |
| Calvin: agree on the order first, then execute deterministically | No commit protocol, and replicas need no agreement beyond the log. | **The foundation.** |

## The choice

From Calvin we take the sequencing: batches, one agreed order, and determinism in place of a commit
protocol. From the trials we take the rule that *nothing on the serial path may wait for storage*:
declared keys are fetched in parallel, ahead of need, and transactions run on rows in memory.

We write only the transaction engine. Kafka is the replicated log, an object store holds checkpoints,
and RocksDB holds tables. Everything on a node is a function of a checkpoint and the log, so nodes need
no election, and their disks are caches.

Calvin's *execution* is a separate question: see [schedulers.md](schedulers.md).

## Wrong guesses

- "One hot merchant will ruin Calvin." In a model of 64 shards it costs 6 network hops in series per
  250,000 events, because its chain stays on one shard. *Several* hot rows on different shards hurt:
  the standard load costs 10,095.
- "Order only offsets, and fsync the inputs." Fsync on 64 input partitions took 131-195 ms at p99, the
  whole budget. So the order log holds a copy of each event, in a few large fsynced batches (70 ms).
- "Publish results with Kafka transactions." Their p99 was 163-220 ms, against 22 ms without.
