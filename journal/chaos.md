# Chaos on real processes

## The problem
The simulation covers the engine, but stands in for Kafka, the store, the disks and the sockets. `verify` reads real
topics, but only after the fact: it cannot tell that a result which a client saw has since been replaced, and it
refuses any source that has lost its tail. So it could not judge a power loss, the fault that the first promise is about.

## Choices
These were reasoned, not measured.

| question | chosen | not chosen |
| --- | --- | --- |
| How to check the order | Every answer names its epoch and position, so the claimed order is replayed and compared with the clock: a sort. | Searching for a valid order, as general checkers must. That is exponential, and would bound a trial to a few thousand events. |
| The producer | Our own client, not idempotent, recording each attempt. "No more results than attempts" is then exact. | librdkafka. Its retries are hidden from the caller, and its idempotent mode does not go on after a broker loses acknowledged records. It still reads the topics back at the end. |
| Splits | Relays in the `chaos` process, one for each node and destination. Those to Kafka rewrite the ports in metadata answers. | Network namespaces and `tc`, which need privileges that CI may lack. The relays cannot lose single packets; trials on separate machines do that. |
| A full disk | `prlimit --fsize=0`. | A small tmpfs, which needs a mount. So the error is `EFBIG`, not `ENOSPC`. |
| Power loss | Kill Kafka, and cut each broker's unsynced topics back to their lengths of up to a few seconds before. | Real power cuts alone, which need [separate machines](../tools/trials/CHAOS.md#on-separate-machines). Only those test the nodes' own fsyncs. |
| "A failed node goes unnoticed" | While the fault lasts, a probe in each of the 64 partitions must get its result. | A bound on latency, which an overloaded machine would break. |

A wrong guess: the first producer counted a refused connection as an attempt in doubt, and retried every 20 ms. One
outage made 2.7 million such attempts for 59,000 events, which all but switched off the check for repeats. It now waits
for a broker to answer before it sends.

## Can it fail?
`tools/trials/tests/chaos.rs` plants 28 faults in a record, and each is caught under the right promise. One bug was
also planted in a real node: going on from the old offset after a source loses its tail, which skips the new records.
Three rounds of `kafka-power-loss` caught it (seed 1).

## What it found
All runs were on a 32-core Xeon (Emerald Rapids) VM, shared with builds, at a load average of 80 to 250. That makes
them good for races and useless for timing.

There were 20 runs, on 1 to 4 shards, 1 to 3 replicas and 1 or 3 brokers, at 3,000 to 20,000 events/s. Sixteen dealt
every fault once, and four kept to a few kinds. Nineteen passed, with 17 million events in all. None found a wrong, lost
or repeated result, read or snapshot. One failed, and its seed passed after the fix.

**Seed 303** (`--shards 2 --replicas 3 --sync-inputs`): after `pause-broker`, three lanes of the order log never got
their third replica back. The ledger went on, but the loss of another broker could have stalled it.

- The paused leader woke, and appended one batch that its successor never had. Normally it would drop that tail.
- Meanwhile the nodes had retired the lane up to a checkpoint's offset, which lay inside a Kafka batch of five records.
  With the log's start there, the new leader no longer saw the difference, and sent that whole batch.
- The batch overlapped the follower's own log. It threw `UnexpectedAppendOffsetException`, and gave the partition up.

The fix is to delete only up to the start of a Kafka batch (`Client::delete_batches`, commit 9cabd88). A test in
`crates/kafka/tests/brokers/faults.rs` stages the same steps, and times out with the old deletion. The simulation could
not have found this, as its order log has no replicas.

## Seen, and left
On the overloaded machine a home's replicas often raced to publish. That is safe, but a broker logs every lost race as
an `OutOfOrderSequenceException`: 600 to 1,100 each in the seven minutes of seed 303.

## Seed 201: one failed compaction stopped the store for good
RocksDB kept a compaction's "File too large" and failed every later ingestion with it. The binding has no `Resume`, so the
store now checks its files at the start with paranoid checks, runs without them, and learns of corruption in a compaction
from RocksDB's log. Left: by RocksDB's source, a failed write to its manifest (other than ENOSPC) still needs a restart.

## Seed 8373414445248361: a panic while saying that the disk is full
The tests draw a fresh seed each time. This one corrupted a node's disk, and filled it just as the node started again. The node meant to
stop with an error, but its log was on that disk, and `eprintln!` panics when it cannot write. The seed failed three times in three, and
passed three times in three with 3dd2ca9. Since cfc91cd such a node does not stop at all, and waits for room as a running one does.

## Hundreds of short runs
After that we ran `chaos` many at a time, with fresh seeds and a few faults dealt again and again. Of the first 208, four failed.

- **Seed 4101268032363** gave [wrong rows after a damaged manifest](lost-manifest-tails.md).
- **Seed 64011409311923** stopped a node over a missing manifest, which was there. We first suspected the server of an inconsistent moment, and wrote
  a retry. But 25,000 listings and reads during racing writes showed none, so we looked further. S3Proxy lists an upload under way as `NAME-UUID`, and
  we read names only up to the first dot. Had the server died just then, the name would have stayed for ever. In `manifests/` that keeps every node from
  starting, and in `layers/` a collector could delete real layers for its sake. The retry would have hidden both. Listings now leave such names
  out (5002cbd); nothing deletes those files.
- **Seed 2566150417409** left a node starting for ever. One garbled byte had given a record of RocksDB's manifest a type that only reused logs have, and its
  reader then returns the same bad record without end. We now look at the records' types first (d1d26e6). Our test that flips one bit had never made such a type.
- **Seed 65141308828587** passed, and then crashed while exiting. The kernel's log shows a null lock, in a thread that was ending; we take it for OpenSSL's,
  which `verify`'s librdkafka uses and `exit` frees. The process now ends without running C libraries' clean-up (2c86935). It was seen once, and not reproduced.

## Slow and sidelined brokers

**The problem.** Sidelining acts on brokers that are slow but alive, and no test could make one without privileges, except by `strace`.
`tools/local/src/brakes` (`4ee39b4`) has three ways. A relay in front of each broker delays bytes, and tells a follower's connections by their client id, so that
replication is slow both ways. A thread freezes and wakes the process. A preloaded library delays fsyncs and nothing else, whereas `strace` slows every system call and
needs the right to trace. A round that begins with a slow or sidelined broker always has a second fault. Lists of faults without the new ones keep their schedules.

**What the tests of sidelining found.** They judge only by what the brokers say, and drive the steps one at a time.

| found by | the fault | the cure |
| --- | --- | --- |
| a steady load on brokers with one fetcher | A busy partition that stayed on its fetcher thread escaped every kick, as the answer in flight marked it up to date again. Going from 13 threads to 14 happens to move all of Tallyway's partitions, but not those of about one topic name in four. | The count is chosen by Kafka's own hash, so that the partitions that escaped move. |
| three racing commands | All three brokers were demoted, the rotation of the replicas wrapped round, and a restore left them in another order. | A partition's records are a stack. |
| reading the code, and then an actor frozen before its change | A demotion that was made after its record had been removed was never undone. | A restore holds an election first, which voids the plan. |
| a burst, and then silence | A partition that had stopped growing counted as not lagging, and was never fed. | Its average record size stands in. |
| brokers with a `replica.lag.time.max.ms` of 2 s and a quota window of 2 s | The throttle ended before the leader dropped the broker, so kicks achieved little, and the command gave up. We first blamed Kafka 3.9. | Such settings are refused. |
| a restore of a broker that was still slow | The command and the nodes undid each other's work for 60 s, over a hundred times. | The command stops at the nodes' next claim. |

**A wrong guess.** `kafka sideline` seemed to return before its work was done. In fact librdkafka sends a request for each partition, and a broker serves a connection's
requests in turn, so Kafka dropped the broker from one partition after another.

**Can sidelining lose an acknowledged event?** Not with one failure. With two, it can. Broker 0 was sidelined and no node ran. Broker 1 failed, and broker 2 then lost its disk.

| broker 1 was | Kafka 4.4 | Kafka 3.9 |
| --- | --- | --- |
| paused | nothing lost | every record lost |
| killed | every record lost | every record lost |
| killed, and nobody was sidelined | nothing lost | nothing lost |

Kafka elects the empty broker, as the last that was in sync, and the others truncate. No client can prevent that, and it is the same whenever a broker is down. So the nodes
bring the sidelined broker back at once, and [the docs](../docs/how-to/patch-kafka.md#replacing-a-brokers-disk) say how to recover without a loss.
