# Results are fsynced every 5,000 records

**The problem.** `flush.messages=100` closed [a loss of old results](bugs/power-cut-erased-old-results.md), but under load nearly every batch has 100 records, so every result waited for its followers' fsyncs.
Measurements of `cf65cf9` on one machine, at 250,000 events/s, gave these p50 and p99 in ms:

| as it was | results not fsynced | no read-back | no receipts | none of the three |
| --- | --- | --- | --- | --- |
| 179 / 285 | 108 / 175 | 175 / 287 | 176 / 291 | 101 / 166 |

So the read-back and the receipts stay, and the count goes to 5,000. The promise then needs each partition's last 5,000 results in the checkpoint store.
With one result in each checkpoint, those would have kept 5,000 parts, each with the results of every busy partition beside it.

| option | verdict |
| --- | --- |
| Each part repeats every partition's last 5,000. | Not built. It rewrites about 1 MB a partition in each checkpoint, needs them in memory after a restart, and changes the digests that replicas compare. |
| Fsync by time, with `flush.ms`. | Not built. It bounds no count, so a replica that has just copied a long log can still lose any amount of it. |
| The collector copies them to a small *tail* before it deletes a part. | Chosen (`fe2ec312`). Nothing changes on an event's path, and a partition's tail is rewritten only when more of its results have aged, about every 12 minutes. |

Two collectors may hold different counts. So a tail goes only for one of higher rank, as layers do; otherwise each could delete the other's.

An existing ledger keeps `flush.messages=100` until its operator raises it. Raising it for them would be unsafe, since their store holds only the last 100.

**The gain.** `f29426cf` and `eb97bc7c` took turns on one VM of 32 cores that ran nothing else, with `scripts/benchmark.sh --shards 2 --rate 250000 --warmup 15 --seconds 30`.
Every run was verified. The second commit also shows events their metadata, which Tallyway does not use. Each cell has three runs' p50 / p99 in ms.

| sources | before | after | the target |
| --- | --- | --- | --- |
| fsynced | 203 / 328, 206 / 340, 198 / 326 | 129 / 217, 121 / 208, 123 / 215 | 100 / 170 |
| not fsynced | 122 / 226, 119 / 322, 164 / 406 | 58 / 114, 44 / 85, 87 / 200 | 45 / 80 |

**Both targets are missed.** With fsynced sources, Kafka's acknowledgements alone took 113 / 192, 104 / 181 and 108 / 191 in the runs after the change, so the first target lay below them. The last run had a very busy host.
One thing is left to try: a publisher has one request under way for each broker, so a result also waits for the replication of the batch before it.

**The proof.** On real power cuts of loop devices:

- A broker was down for 1,000 results. Thirteen minutes later, by the node's clock, both of their results files were collected. The broker caught up, and all three lost power. All 1,001 results were then in the topic.
- `power_cuts.py --seed 4401 --brokers 3 --lanes 2 --posters 2 --steps everything kafka everything@checkpoint kafka` cut 32 disks and passed, with 49,605 results for 49,605 events.

**Why writes of results failed at first.** They had not failed. The publisher lets a broker wait 100 ms for its followers, so that one stalled partition does not hold up the rest of its request.
After that the broker answers `REQUEST_TIMED_OUT` for a batch that it has appended, and the publisher reads the partition's end until the batch is replicated.
On four overloaded cores at 40,000 events/s, all 792 errors of `cf65cf9` were of that kind, and so were all 534 with the new count. That machine was far too busy to say anything about latency.
A follower's thread fsyncs its partitions in turn, so the fsyncs of sources delay results too. We left the wait alone, as we could not time a longer one against a slow broker.
