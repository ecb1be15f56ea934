# Keeping epochs even at high rates

## The problem

At 1,000,000 events/s an embedded ledger answered 30 ms later than `cf65cf9` had. [Four commits](decoded-rows.md#the-whole-ledger-against-cf65cf9) were suspected.

Unless it says otherwise, each figure here is from one unverified run of 6 s on a quiet 32-core EPYC VM, with 40 million wallets, posted events and the prebuilt RocksDB.
`eead821e` has the scripts, and a switch for each option. "Top" is what was done of 3,000,000/s.

| embedded | p50 / p99 at 1,000,000/s, ms | top, millions a second | its CPU, µs an event | an epoch there, ms |
| --- | --- | --- | --- | --- |
| `50c349b2`, in tmpfs; on disk | 72 / 140; 75 / 128 | 1.54; 1.47 | 8.8; 9.0 | 164; 168 |
| the first changes below, in tmpfs under `perf`; on disk | 77 / 116; 80 / 119 | 1.52; 1.66 | 8.8; 8.4 | 161; 148 |
| those, without the log's packing threads | 53 / 104 | 1.66 | 8.3 | 151 |
| with the old cadence | 56 / 97 | | | |
| without reading inputs between steps | 59 / 106 | 1.65 | 7.8 | 152 |
| with checkpoints of 1 GiB | 79 / 137 | 1.73 | 7.8 | 144 |
| **with always 8 epochs in flight** | **56 / 97** | 1.59 | 8.0 | 77 |
| **with always 16, of at most 8,192 events, paced at 0.3 of the round trip** | **40 / 58** | 1.52 | 7.6 | 80 |

## The cause

In the slow runs an epoch took eight times the mean interval, and waited 11 to 22 ms for its turn to lend, at two thirds of the top rate.
With the same mean size, and all epochs alike, the ledger finished one every 5.1 ms and not every 7.8. So we take it that the epochs were uneven. We infer this loop, which `2d4c1f57` closed:

1. An intake keeps its events until they are logged. While a large batch was under way the next looked full, so tiny ones were cut 2 ms apart.
2. They took up the 16 places in flight. Once a tiny one was done there were only 8, and nothing was cut for a while.
3. The next batch was therefore large.

Three other switches each ended it too, so it hangs on timing. A batch now counts as full only by its uncut events, an embedded ledger always has 12 places,
and one shard paces forwarded epochs at a third of their round trip. Twelve lies between the two bold rows, and keeps the larger epochs for their top rate.

**That combination was not timed on the quiet machine.** On one with a load average of 80 to 100, with 10 million wallets and incremental builds, three pairs of runs of 4 s took turns:

| p50 / p99 at 1,000,000/s | first | second | third |
| --- | --- | --- | --- |
| before it | 77 / 132 | 53 / 106 | 224 / 313 |
| with it | 35 / 92 | **114 / 221** | 122 / 172 |

## The first changes

They were made from reading the code and a profile, before any timing. Together they gained nothing in tmpfs under `perf`, and an eighth of the top rate on disk.

| change | by itself |
| --- | --- |
| Sieve the rows that two epochs share, before hashing them | From about 120 ns an event to 30, in profiles on different machines |
| The owners' helpers sleep without yielding, and are not waited for if they have no task | Their time in the kernel fell from a quarter to a twentieth, likewise |
| Encode varints without branches, and avoid some stalled loads | Nothing that we could tell from noise |
| Leave declaring and planning out of the cadence | No gain shown. By reasoning, the old rule makes each epoch larger than the last from about 1,800,000/s on |
| Compress the embedded log's large batches on three threads | No gain shown. Compressing and writing take 520 ns an event, so one thread would be the limit from 1,900,000/s on |
| Read inputs after each job is handed out | No gain shown |
| Two ranges for each of four to seven shards | Not timed. One thread needs 1.4 µs an event for its rows. The layout stores the choice, since plans and so receipts depend on it |
| The cache of an inserted table's newest rows makes twice the room at each rebuild | Not timed |

## What limits it now

**The targets of 2,500,000 events/s and 4.5 µs are missed.** At the top, the period was 5.1 ms with a largest group of about 2,600 events, and 9.6 ms with 5,700. So each of that group's events adds 1.45 µs,
of the 1.86 that executors spend on one. That cost is spread over thirty functions, and none has more than 150 ns. We see no way to a higher rate that does not split the group, as [tracks](tracks.md) did.

| ns an event at 1,000,000/s | |
| --- | --- |
| executors | 1,860 |
| declaring, planning and answering | 1,640 |
| the engine's thread and its helpers | 1,790 |
| sorting, uploading and ingesting checkpoints | 2,010 |
| the order log | 520 |
| HTTP | 550 |
| the tables' first images | 440 |

A run of 110 s at 1,100,000/s on disk, before the cure, had a p99 of 143 ms and took 8.5 µs. No wait passed 65 ms, so it did not show the [stalls of 8 s](inserted-tables.md#cheaper-merges-and-six-minutes-again), whose cause is still unknown.

## Other loads

These ran before the cure. The bank's are closed loops of 4 s on a million accounts, under `perf`.

| embedded | a second | p50 / p99, ms | CPU, µs each |
| --- | --- | --- | --- |
| the tutorial's bank, 1,000 events a request | 1,750,000 | 56 / 74 | 5.7 |
| its events padded to 1 KB | 446,000 | 42 / 62 | 13.4 |
| one event a request, from 2,000 connections | 85,000 | 21 / 42 | 171 |
| point reads, from 2,000 connections | 126,000 | 14 / 34 | 112 |
| Tallyway with wallets at Zipf(0.99) that change every second | 1,230,000, or 74% of the standard load's top | | 6.8 |

Single requests are the worst gap. Nine tenths of their time is in the I/O threads, where each of five layers of middleware cloned all that lay under it. There are now two.
On the busy machine a read then took 55 and 58 µs in place of 69 and 69, and an event 86 and 83 in place of 88 and 94. Those builds also differed in the next paragraph's change.

## Wrong guesses

- **Fewer I/O threads** (`adbe22a7`). A cluster with three for each process took a tenth less CPU, but that run differed in more. Timed alone on the busy machine, five in place of 22 saved nothing, and finished up to 45% fewer single requests. It is reverted.
- That the disk set the top rate. It is the same in tmpfs.
- That the engine's wait for its helpers did. The largest group does.
- Our runs of clusters cannot be compared with `50c349b2`'s: the trial's switch overrode the shorter interval that `local up` sets.

## Seeds that failed on the way

In seed 149 of `each_id_runs_once_while_builds_are_deployed`, a replica was behind a complete checkpoint, and had one epoch open for 83 s. An epoch whose rows still arrive counted as slow and not stuck, with no bound, so no state sync came.
It now gets eight times the usual patience. The test is unchanged.

Rollouts 4, 27 and 82 were stuck, the first two also without these changes. A new replica puts its state sync off for 16 s while a sibling lives, and did so though it lacked payloads that peers had dropped. It no longer does.
Our first fix spared only builds on trial, and seed 27 still failed.

With the extra epochs always allowed, scenarios had 25 in flight, and the check of stale copies allows for 16. Six seeds failed it. The engine now has one limit, so scenarios no longer draw extra epochs. That change to them has had no second reader.

**[Since fixed](bugs/slow-epochs-make-every-post-stale.md):** `3041 --scopes --timers --builds` fails at `587a07e9`, and passes here only because its run is drawn anew. Every post was called stale for a minute, while epochs of one or two events took 200 ms and up to 16 were in flight.
A gateway stamps a request with its last done epoch, and that was then older than the scenario's grace for keys, of at most 2 s. The real grace is 30 s.
