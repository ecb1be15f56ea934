# Where a produced event's time goes

**The problem.** At 250,000 events/s on 2 shards × 2, native topics had a p99 of 70 to 79 ms against a goal of 50. Every third or fourth second was slow.

**The method.** These ran in turn on a quiet 32-core AMD EPYC VM, with 40 million wallets, four lanes, a prebuilt RocksDB and `bench`'s own client. Each row is one new ledger, with 11 s at 250,000/s and then at 600,000/s,
and none was verified. Nodes logged every epoch's stages. The switches are in `dbc80191`. The warm-up was only 4 s, so the first measured second often met the ledger's first checkpoint.

| | 250,000/s: p50 / p99 in ms | p99 of the three seconds with a later checkpoint | 600,000/s | log servers' µs an event at each |
| --- | --- | --- | --- | --- |
| `50c349b2` | 33 / 86, and 32 / 81 | 87, 99, 91, and 75, 85, 88 | 52 / 96, and 51 / 101 | 5.9, 3.3 |
| the same, posted | 31 / 116 | 49, 57 (it had two) | 48 / 73 | 5.8, 2.8 |
| the same, all in tmpfs | 29 / 43 | 48, 45, 48 | 46 / 68 | 5.2, 2.5 |
| that, with epochs of 4 ms | 27 / 42 | 48, 45, 45 | 46 / 69 | 6.0, 2.7 |
| on disk, with a folder in place of S3 | 33 / 86 | 53, 49, 54 | 49 / 71 | 5.8, 3.1 |
| with S3, and librdkafka's defaults | 24 / 48 | 48, 61, 68 | 45 / 85 | 6.1, 2.8 |
| **S3 syncs in pieces** | 33 / 69 | **52, 52, 50** | **52 / 78** | 5.9, 3.2 |
| and no shared fsync | 32 / 82 | 50, 49, 53 | 52 / 81 | 7.3, 3.2 |
| or four threads for the lanes | 32 / 64 | 48, 47, 48 | 48 / 68 | 7.4, 3.8 |
| or a log that deletes no segment | 31 / 74 | 48, 51, 49 | 48 / 70 | 5.4, 3.3 |
| or two lanes | 30 / 52 | 50, 47, 55 | 53 / 78 | 3.9, 1.9 |
| or two lanes, and epochs of 5 ms | 29 / 57 | 44, 49, 50 | 51 / 78 | 4.6, 2.1 |
| or a client that sends every 5 ms, and not 10 | 29 / 74 | 45, 48, 45 | 51 / 83 | 6.0, 3.6 |

**The cause was the local S3 server.** The slow epochs waited 30 to 50 ms for the order log, 0.3 s after each checkpoint. The server synced each upload whole, and a checkpoint's segments are several files of 16 MiB at once,
on the log servers' disk. It now syncs 1 MiB at a time, as nodes [have long done](one-shared-disk.md#background-writes-take-turns) with their own files. This gains nothing where the store has its own disks.

**Wrong guesses.** We suspected locks shared with fetches, signing uploads on the node's I/O threads, and the order log's trimming. We had also blamed 9 ms of p99 on [the shared fsync or the single thread](log-servers-fixed-costs.md).
Taken out one at a time, neither moves the median or the checkpoints' seconds by more than runs differ, and each saves a fifth of the log servers' CPU. Both stay.

**The median.** In ms, at 250,000/s and at 600,000/s:

| logged | declared | planned and fetched | run | answered, with the receipt | the whole epoch | the event |
| --- | --- | --- | --- | --- | --- | --- |
| 4.9, 6.7 | 1.1, 2.6 | 1.8, 5.9 | 4.0, 6.9 | 4.4, 7.1 | 18, 32 | 33, 52 |

The rest is mostly the client's own batching and the wait for the next cut. With the same 5 ms of batching, a produced event is as quick as a posted one. It costs nodes the same CPU too: 28 µs against 29 for both replicas, and 21 against 22.

**Log servers still miss their 3 µs.** A server makes about 2,000 sends and 475 fsyncs a second, and its profile is flat. So only fewer appends would help much, which means fewer lanes. Two cost 2 ms less at the lower rate, and about
as much more at the higher, where each batch is declared on one thread. The default stays, as their top rate was not measured. Putting off the answers to appends, and syncing on the writer's own thread, were each reasoned to save under a tenth.

**What is left.** A ledger's first checkpoint still holds the shared disk up for 30 to 50 ms, posted or not, and we do not know with what. Each later one adds about 8 ms to the p99 of its second, even in tmpfs.

## Verified runs

`209f8244` ran `scripts/benchmark.sh --native` once for each row, on the same kind of VM and with a prebuilt RocksDB. It has the engine's changes of that day too, and was not timed in turn with an older commit.
The warm-up took 10 s, which covers the first checkpoint, or 6 s for the embedded ledger.

| ledger | client | events/s | seconds | p50 / p99 in ms | goal for the p99 |
| --- | --- | --- | --- | --- | --- |
| 2 × 2 | `bench`'s own | 250,000 | 20 | 32 / 47 | 50 |
| the same one, next | `bench`'s own | 600,000 | 20 | 51 / 89 | 100 |
| 2 × 2 | franz-go's defaults | 250,000 | 15 | 34 / 52 | 100 |
| 2 × 2 | Java's defaults | 250,000 | 15 | 32 / 52 | 100 |
| embedded | `bench`'s own | 1,000,000 | 12 | 98 / **216** | 150, which is missed |

The embedded ledger kept up with its rate. In a profile of `50c349b2` on a busy machine, its listener took under 5% of the CPU, and epochs queued to borrow their rows.

## Loads that we had not tuned to

These ran once each on a very busy machine, unverified, from a throwaway franz-go program. So only the CPU counts.

Each codec, and events of 1 KB, kept up with 100,000/s. One consumer read 4.7 million results from their start at 4,500,000/s, and their events at 2,200,000/s. Some of those were still in memory. Three loads were costly:

| load | cause | change | its gain |
| --- | --- | --- | --- |
| 8 consumers with a `fetch.min.bytes` of 4 MB | Each epoch made all their waiting results into batches again. | The looks grow a third further apart each time. | The listeners took 0.5 cores, and not 2.0. |
| 3,000 producers, at ports with 2,500 places | Every waiting newcomer woke every connection four times a second, and nothing was logged. | They share one sweep, and the node warns. | Not known: the two runs were cut off at different times. |
| 2,000 producers, with one event in each request | A request costs about 45 µs in the listener, mostly in the kernel. Each also wakes the engine, and is a message to the sibling. | `5184cc45` let the requests of a millisecond share one input. | 6% of those threads' CPU, and nothing with four pipelined producers. **It was removed.** |

Those 2,500 places were an eighth of the limit on open files. A node of 4 GiB had only 1,024, as each connection was charged 128 KiB for what only consumers use. A producer is now charged 16, and has four times the places.

A standalone Kafka Connect 4.2 with its file sink wrote each of 2,000 results once, across a restart.
