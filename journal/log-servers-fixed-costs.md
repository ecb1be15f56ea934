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

## Fewer lanes, and one epoch for a burst

**The problem.** At 600,000 events/s the log servers took 4.0 µs an event, [against 3.3 at `b4edeaf4`](runs/the-hub-alone.md), and over a core even at 2,000/s.

**Neither change below was kept.** The bursts are in 397a65c6, and the lanes in 147bcb31. Gathering bursts helped only our own load generator, and no latency. Two lanes by default would have lowered only a
local cluster's figures, left a resized one with shards that serve no clients, and changed the shape of most tests. The sizing guide recommends fewer lanes instead, and the regression stands.

**The method.** 2 shards × 2 with native topics and 100,000 wallets, on eight cores of a 32-core VM at load averages of 60 to 140, with real-time priority (`chrt -r 1`). `epoch_interval_ms = 3`, as `local up` sets
on 32 free cores. Builds ran in turn, three times each for 3 or 4 s, with every epoch's stages logged, and `verify` passed on all. **600,000/s does not fit on eight cores, and was not measured.** Others shared the disk,
where an epoch took from 3 to 38 ms to be answered, so the tables are from tmpfs. CPU is in cores, for all processes of a role.

**Why it grew.** At an equal 200 epochs a second, `e131f614` takes about 8% more than `b4edeaf4` (the second table). The profile is as flat as before, and we did not find which addition costs that. The rest is probably more epochs:
the interval follows a quarter of the rows' round trip, where it followed half. That is read from the code, and seen only in one run on disk at 180,000/s, with 194 epochs a second against 160.

**Where 15 ms go at 2,000/s,** on disk with four lanes. `bench` holds an event for 5 ms on average, so no ledger can show it a median of 5. It then sends a request to each node. The first began an epoch, and the others
missed that by under 1 ms, and waited 3 ms for a second. So 100 bursts made 190 epochs. An epoch was logged after 3.2 ms, had run after 4.9 and was answered after 7.7.
The way back to the client was not traced, and `bench` fetches from a node at most every 5 ms.

| 2,000/s | log servers | nodes | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `e131f614`, four lanes | 1.25, 1.20, 1.18 | 2.19, 2.10, 2.04 | 12.6, 11.8, 12.1 | 23, 21, 22 |
| two lanes alone | 0.80, 0.83, 0.83 | 1.71, 1.76, 1.78 | 10.0, 11.5, 10.9 | 18, 25, 19 |
| bursts gathered alone | 0.95, 0.73, 0.76 | 1.78, 1.46, 1.50 | 13.4, 9.5, 10.1 | 22, 17, 18 |
| **both** | 0.66, 0.53, 0.73 | 1.45, 1.28, 1.59 | 12.9, 9.9, 14.1 | 31, 19, 44 |

| 150,000/s | log servers, µs an event | nodes, µs an event | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `e131f614`, four lanes | 8.7, 8.4, 8.6 | 29.0, 27.8, 28.4 | 17.9, 16.4, 17.9 | 28, 26, 29 |
| two lanes alone | 6.0, 6.2, 6.5 | 25.5, 25.8, 26.2 | 17.9, 18.9, 19.7 | 28, 30, 29 |
| bursts gathered alone | 7.8, 7.9, 8.0 | 27.3, 27.6, 27.8 | 18.7, 16.5, 17.5 | 29, 26, 27 |
| **both** | 5.3, 4.9, 5.7 | 24.3, 23.6, 25.4 | 20.5, 18.4, 26.0 | 29, 31, 65 |
| a second series: `b4edeaf4` | 7.5, 7.7, 8.1 | 27.9, 28.6, 29.2 | 18.0, 18.2, 22.8 | 27, 28, 54 |
| `e131f614` | 8.6, 8.2, 8.5 | 28.8, 27.7, 28.4 | 17.3, 16.1, 19.6 | 28, 25, 41 |
| **both** | 4.4, 4.6, 4.5 | 22.1, 22.8, 22.5 | 16.1, 17.0, 16.5 | 24, 29, 22 |

On disk at 150,000/s, `b4edeaf4` took 7.9, 8.1 and 8.2 µs, `e131f614` 6.7, 8.2 and 8.2, and both changes 6.2, 5.7 and 6.0. So they save CPU in every run, and **no gain in latency is shown.**

**Lanes.** A new `local up` cluster with native topics got one for each shard, from two to four. Offered 700,000/s at load averages over 200, two lanes finished 524,000, 483,000 and 449,000/s, and four 359,000, 488,000
and 477,000. Eight cores were the limit there. On more, an epoch's 32,768 events may be, or a batch's single job for its answers. A resize keeps the lanes, so a third shard serves no clients unless `--lanes` rises too.
A configuration file's default stays at eight, though that took 1.84 cores against 0.77 for two in one run at 2,000/s. A file without `lanes` describes existing ledgers too, and `init` and `doctor` would refuse it.

**Bursts.** If the last burst had stragglers within 1 ms, the next waits three times as long as they took, up to 1 ms. Fixed waits of 0.3, 0.6 and 1 ms left 151, 109 and 97 epochs a second, and this rule 98.
It helps only a producer that sends to all nodes at once, as `bench`'s own does. **With librdkafka it changed nothing:** 320 epochs a second and 1.25 cores either way. A lone node does not wait, as that was not measured.
The first version let each new burst put the lane's batch off. A sibling then never finds that batch overdue, so only a lane with nothing queued waits.

**Dropped: an interval of half an epoch's whole time.** At 180,000/s on disk, with epochs of 18 to 22 ms, it saved a sixth of the log servers' CPU and took the median from 30 ms to 38.
