# What log servers pay for each append

**Problem.** At 250,000 events/s on 2 shards × 2 with four lanes, three log servers took 8.4 µs an event, and nearly as many cores at a tenth of that rate. The goal was 3 µs.
Each lane appended a batch and two receipts an epoch. On each server, an append woke an I/O thread, the lane's writer and raft-log's thread, and had its own fsync.

**Counts.** These are for all three servers in one epoch, from two alternating runs of each at 5,000 posted events/s. The builds were unoptimised, everything shared four cores of an overloaded machine,
and nothing was verified. So the CPU is only a guide. Wake-ups are voluntary context switches, and fsyncs are the writes of raft-log's threads.

| | appends to lanes | fsyncs | wake-ups of I/O threads | of writing threads | CPU of both, ms |
| --- | --- | --- | --- | --- | --- |
| `f29426cf` | 10.0, 10.0 | 27, 24 | 82, 66 | 164, 145 | 11.0, 12.5 |
| one replica appends each receipt (`26b35b5e`) | 7.2, 7.2 | 21, 21 | 74, 71 | 132, 132 | 10.7, 10.6 |
| and a thread for four lanes, and the shared log (`8d9147b0`) | 7.1, 7.2 | 13, 13 | 30, 30 | 80, 77 | 7.8, 7.8 |

The last two changes were not counted apart, but they touch different threads. With a log server paused, the slowest epoch of the crate's own measurement took 69 ms, in one run.

**They save CPU, and seem to cost time.** The last two changes together (`363ccb97`) were timed alternately with `6c262a45` on a quiet 32-core machine: native topics, 2 shards × 2, 40 million wallets, 20 s at each rate, verified.

| events/s | | before | after |
| --- | --- | --- | --- |
| 250,000 | log servers, µs an event | 8.3, 7.7, 7.4 | 5.8, 5.7, 5.7 |
| | p50 / p99 in ms | 33 / 68, 30 / 60, 29 / 67 | 33 / 79, 33 / 76, 31 / 70 |
| 600,000 | log servers, µs an event | 3.3, 2.9, 2.9 | 2.7, 2.7, 2.7 |
| | p50 / p99 in ms | 73 / 162 (a busy host), 64 / 119, 61 / 120 | 66 / 120, 68 / 125, 60 / 111 |

The p99 at the lower rate was worse in all three pairs. [Timed apart](native-latency.md), once a larger cause was gone, neither cost any.

**One writer of receipts.** A sibling steps in after twice its usual wait plus 3 ms, and after 25 ms at most. A fixed 25 ms would have put every hiccup of the leading replica into the p99, where its sibling used to hide it.

**One fsync for all lanes.** [We had chosen against it](order-log-store.md), since one store for all lanes needs an index of its own.

| option | verdict |
| --- | --- |
| One store for all lanes | A lane could no longer be set aside, moved or trimmed as a folder. |
| `syncfs` after writing each lane's file | It also waits for whatever else is on the disk. |
| **A shared log in front of the lanes' own** | It is one more `Store`, so batching, damage, torn writes and trimming are the same code. Lanes get their entries in bulk, and take any that they lack as they open. |

It writes each byte twice, so it is used only from 200 appends a second and up to 32 MiB/s. Those limits are reasoned, and not measured. Only plain appends go through it. After a vote, a truncation or a snapshot,
a lane writes to its own log until that is durable. Four lanes' appends are spread over a few fsyncs' time, so fewer than two share one. More lanes should gain more, which was not measured.

**Not built: a receipt that rides with the next batch.** The next batch is half an epoch away on average, so waiting for it costs more time than the append. Only about one receipt in ten is within a millisecond of it (reasoned).
Cutting the next batch *when* the receipt is ready would halve the appends at no cost in time, but ties the length of an epoch to its latency.

**What is left.** An append is still about seven messages, and each lane has two appends an epoch. Fewer lanes remove more than anything here. An fsync sleeps four or five times, as raft-log's files grow with each write. Overwriting a file in place should need fewer.
