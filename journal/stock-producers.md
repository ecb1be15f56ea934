# Why librdkafka's events were slow, and which broker leads what

**The problem.** At 250,000 events/s on one machine, our own load had a p99 of 60 to 90 ms, and the same events through librdkafka
150 to 650. `stock_load` now also times Kafka's acknowledgement, and nearly all of the difference came before it, and so before
Ledgerline sees an event.

librdkafka sends one request for each partition, and a broker reads a connection's next request only when the last has been
copied to its followers. So a connection with *n* partitions needs *n* round trips of replication to serve them all. The p99 of the
acknowledgement was about 4.5 times its median in most runs, as if the next partition were drawn at random. **Each millisecond of
replication therefore costs about 70 ms at the p99, with 16 partitions on a connection.** Java's producer and `bench` put all of a
broker's partitions into one request.

Two things that we had done made it worse:

- We gave all of a lane's sources to one broker. A producer that writes every fourth partition then had all 16 on one connection.
- A follower's thread that fsyncs the order log copies nothing else meanwhile. The brokers' mean time for a produce request was
  1.0 ms with the nodes paused, 2.4 to 3.3 with them running, and 1.8 with them running and no fsync (a busy Xeon VM).

## The options

32-core AMD EPYC VMs with a shared host, 4 shards, 4M wallets, 250,000/s for 6 to 10 s after a warm-up. **None is verified.** Each
figure is the p99 from event to result in ms, and a star marks a run in which the host kept a core or more.

Settings alone, at `533186e`, with four producers:

| | librdkafka | `bench` | | librdkafka | `bench` |
| --- | --- | --- | --- | --- | --- |
| as it was | 212, 244, 504* | 103, 85, 158 | epochs of 10 ms | 152 | 69 |
| no fsync, as a bound | 129 | 52 | epochs of 20 ms | 188 | 90 |
| 2 fetchers | 198 | 77 | 1 or 2 I/O threads a node | 201, 199 | 75, 69 |
| 8 fetchers | 158 | 64 | 3 I/O threads a broker | 163 | 73 |
| Shenandoah, G1 | 344*, 353* | 85, 86 | brokers pinned to 4 cores | 377* | 90 |
| 2 shards and lanes | 275* | 123 | 1 lane | 152 | 94 |

One lane is a poor setting, but had by far the quickest acknowledgement, 78 ms at the p99. It happens to spread each producer's
partitions over all brokers, and that is how we saw the first cause. Then, at `6cc091b`, three times each and in turn:

| | four producers | one producer | `bench` |
| --- | --- | --- | --- |
| as it was | 287*, 171, 211 | 281, 267, 252 | 69, 60, 61 |
| sources dealt out in turn, and fetched just before a cut | 244*, 152, 116 | 305, 317, 256 | 87, 74, 58 |
| and kept off the threads that fsync | 182*, 104, 159* | 224*, 215, 294* | 95, 88, 62 |
| **and six fetchers** | 132, 132, 111 | 200, 198, 162 | 68, 88, 57 |

## The choice

The last row, in `19850c2`. Kafka picks a partition's thread from a hash of its name, separately for each leader. `init` works
that out, and picks leaders so that no source or results partition shares a thread with a lane. If Kafka changes the hash, only speed is lost.

Sources are now fetched eagerly only in the second half of an epoch, and every 20 ms by a replica that is standing by. That took
the nodes from about 8.0 cores to 7.4, and was never timed apart from the dealing.

**`bench` gained nothing, and may have lost a little. One librdkafka producer for all 64 partitions still misses 150 ms.** It needs
more connections, that is, more producers or more brokers; [docs/how-to/outside-kafka.md](../docs/how-to/outside-kafka.md#configuring-clients) says so.

With 40M wallets for 60 s, verified, four producers then saw 50 / 85 on a Xeon VM, and Kafka's share was 19 / 42.

## Wrong guesses

- We expected a cheaper collector or fewer threads to help, as the brokers used 9 to 10 cores. A producer that is waiting sends its
  next request at once, so whatever a broker saves, it spends on more requests. They use 11 cores now.
- `linger.ms=10` with LZ4 changed nothing: a round of the partitions already took longer than that.
