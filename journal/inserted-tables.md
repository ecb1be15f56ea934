# Tables that are mostly inserted into

**Problem.** An event's CPU grew from 8.7 to 12.5 µs within two minutes. The cache kept all of `entries`, each new key was fetched only to be found absent, RocksDB
rewrote each row about twice, and a restart scanned the table.

Unless they say otherwise, figures are single runs on 4 cores of a busy 32-core EPYC VM, with the load generator on the same cores and the ledger on tmpfs: embedded, posted, 4M wallets,
100,000 events/s, `checkpoint_mib = 32`, the prebuilt RocksDB, and **not verified**. Stolen time was not noted. They are µs of CPU an event from `perf`, in the first and the last 30 s of three minutes,
which hold 214 checkpoints. Totals move by a tenth with the machine's other load.

| | all | fetching | ingesting | compaction | merging layers |
| --- | --- | --- | --- | --- | --- |
| before (`9faa10f`) | 10.8, 11.3; 14.7 at worst | 0.24, 0.26 | 1.04, 0.93 | 0.84, 1.59; 2.8 at worst | 0.68, 1.38 |
| filters, and no cached rows (`3acb842`) | 9.1, 11.3 | 0.76, 1.44 | 0.87, 0.87 | 0, 0.61, all of it overlays | 0, 1.12 |
| **the newest rows cached, and no overlays** (`18ef3d8`) | **8.5, 9.1; 10.5 at worst** | 0.13, 0.38 | 0.77, 0.77 | 0, 0 | 0, 0.90 |

## The choices

**A new row keeps its cell.** The owners' threads ask the filter as they reserve, and fill the cell as absent. An exact duplicate check needs an index of the rows that no checkpoint has stored, and the cells
are that index. Finding and making them, with the filter, came to about 0.1 µs an event in a profile. So a path without cells was not built, and the engine has no third kind of table to move rows to.

**What is saved is a log of 5-byte fingerprints,** not the filter. The other options were reasoned.

| option | why not |
| --- | --- |
| Write the filter at each checkpoint | Hundreds of MB for each 700,000 rows. |
| Write it now and then, and read the checkpoints since | A Bloom filter cannot grow, so each doubling would still scan the table. |
| A chain of ever larger filters | Each lookup asks them all, and their errors add up. |
| A filter that names the sorted run, so that nothing is ever compacted | Over 4 bytes a row, and no way to find a row once it does not fit in memory. |

**Files wait until there are 1,024,** or until lookups have asked half a sorted run in vain for each new row. Large deltas are merged 128 at a time and not 32, evenly over the time until the next merge,
and without a pin, which would hold the order log back for as long.

**Sharing one file between the checkpoint and the replicas was not built.** Its reasoned bound, from these profiles: RocksDB's file as the checkpoint's would save the uploader about 0.2 µs of encoding, and its sibling about 0.45 µs
of writing, less a download. That is under a twentieth of an event. The checkpoint store would take 43 bytes a row in place of 32, and its format would be RocksDB's.

## On a machine of its own

A 32-core EPYC VM, `scripts/benchmark.sh --embedded` with 40M wallets, RocksDB built from source, one run each, **all verified**. Its CPUs waited under 3 s for the host in each run, and a synced write took 0.3 to 1.5 ms afterwards.

| | |
| --- | --- |
| 900,000/s for 60 s, `9f36eb2` | held, with a p99 of 125 ms; 9.3 µs; 9,775 MiB |
| the same, `ecefc5f` | **not held:** it kept up, with a p99 of 225 ms; 8.2 µs; 6,835 MiB |
| 500,000/s on 100M entries, with a kill | ready after 3.1 s, and an event waited 4.2 s; 9.8 µs |
| 500,000/s for six minutes | 9.8 µs and 7,778 MiB in the first minute, 8.8 µs and 7,901 MiB in the second. **It fell behind in the third, and was cut short.** |

That last run looked like [starved checkpoints](one-shared-disk.md#background-writes-take-turns), which were then reproduced and fixed.

## Cheaper merges, and six minutes again

Two things grew with age: merging layers, from the 128th checkpoint on, and the absent keys that pass the filter and ask every sorted run, which took about 6 µs a run and not 1.
The first three rows are from a program that merges 128 deltas of rows like Tallyway's, on a busy EPYC VM, one or two runs each.

| step | result |
| --- | --- |
| Before: a heap of 128 cursors, and four changes of thread for each block of a folder | 0.98 to 1.06 µs an event |
| Sort batches of 4,096 rows as integers, read a folder on the reader's thread, and move bytes into columns in squares of 8 by 8 (`3c9cf12`, `77347dd`) | 0.70 to 0.75 |
| **The same without the squares,** which were slower than single bytes (`15eb7e4`) | **0.50.** In a busy node with 40M wallets the merging threads still take 1.0 µs while they run, so that gain is not shown there |
| Checkpoints sort by the same integers | 0.37 to 0.48 µs in place of 0.53 to 0.57 in that program. A node's profile could not tell it from noise |
| Filters are rebuilt at 19 bits a key, and not 16 (`89797f3`) | At 125 checkpoints, fetching took 0.16 µs with 20M wallets and 0.20 with 40M. It had taken 0.3 with 10M |
| Write a resident table's base from memory, and never read its deltas | Not built. It would save about half, but one node's damaged memory could then reach the checkpoint store |
| Merge tables that only grow after 1,024 deltas | Not built. It only moves the cost out of the six minutes, and a merge would take 300 MiB more |

`89797f3` then ran on a 32-core EPYC VM of its own: embedded, 500,000 posted events/s for 362 s, 40M wallets, RocksDB built from source, one run. **It was verified,** under 1 s was stolen, and a synced write took 0.2 ms afterwards.

| minute | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| µs of CPU an event, in each half | 8.2, 7.8 | 8.2, 8.2 | 8.2, 7.9 | 11.4, 10.1 | 10.4, 10.9 | 9.6, 8.3 |
| MiB at its end | 5,980 | 6,152 | 6,550 | 7,524 | 7,700 | 8,206 |

**Both goals are missed.** The last minute cost 12% more than the first, and the two before it a third more. From the third minute on, memory grew by 18 bytes an event. It kept up, but was not held: 30 seconds had a p99 over 150 ms, and the whole run's was 8.2 s.

The dearer stretch is exactly the first merge, from 189 s to 340 s. **We can account for only half of its 2.4 µs.** That run had no profile, and we did not keep which seconds were slow. A profile of the same ledger on tmpfs, at 390,000/s on eight busy cores and unverified, had 1.0 µs in the merging threads, about 0.3 more elsewhere, and no stall. The earlier run also fell behind at about its
128th checkpoint, so its disk may not have been the cause. Memory rose by 935 MiB in the half minute in which the merge began, and by 477 in the last. We infer that about half was the merge, and the rest backlogs, which the allocator keeps. In the other half minutes from the third on it grew by 2 to 20 bytes an event.

On another VM's disk the merge caused no stall either. That run had 400,000 posted events/s on twelve busy cores, with `checkpoint_mib = 80` so that the merge began after 80 s, and was not verified.
For the next 55 s no second's p99 passed 67 ms, and the disk wrote about 150 MB/s where it had written 118.

**Sharing one file was measured by its bound, and dropped.** With `entries` left out of uploads altogether (`060fea9`), the uploading threads took 0.55 and 0.55 µs an event, against 0.70 and 0.91. Those are unverified runs of 25 s on eight busy cores, at 300,000 posted events/s.
So a single node could gain 2 to 4%, before it paid for merging RocksDB's larger files.

## What still grows with age

- Merging layers begins after 128 checkpoints, and goes on for good. Half of it is `entries`.
- A merge of 128 deltas on four threads raised a node with 40M wallets by about 500 MiB, and one with 20M by about 200. So a node now gets one thread for each GiB of `memory_mib`.
  With 1M wallets and 130,000 posted events/s offered on eight busy cores, verified, a node of 1,024 MiB peaked at 778, but may not have merged 128 deltas. One of 512, which took only 73,500/s, peaked at 567 while it merged. That is within the quarter more that [limits.md](../docs/reference/limits.md) allows.
- The one absent key in 8,000 that passes the filter asks every sorted run.
- Compaction is put off, and not abolished. After 1,024 files, which is about twelve minutes at 500,000/s, each row is rewritten once, at about 1 µs. That was tested, and not timed.

## Restarts with 100 million entries

The same machine and commit, with 40M wallets and 500,000 posted events/s. All runs were verified, and 1 to 8 s were stolen. A restore now also loads a slot's cells ahead of its changes.

| ledger | after a kill |
| --- | --- |
| embedded, three kills 15 s apart | running after 1.2, 1.3 and 1.4 s, and ready after 1.9, 1.7 and 2.5 s |
| embedded, at the end of the six minutes, with 181M entries | running after 2.5 s, and ready after 3.05 s |
| 2 shards of 2, every node at once, under load | back after 2.9 s; no result for 3.0 s, and the slowest events took 3.5 s |
| embedded, with checkpoints turned off for 10M events | they were replayed in 17.2 s, which is **580,000/s: the goal of 1,000,000 is missed.** One generation then holds all of them, so a usual replay may be faster |

## Wrong guesses

- That no row of such a table is worth caching. One event in twenty is a refund of a payment that is a dozen checkpoints old, and asking one sorted run costs 1 to 1.5 µs.
- That a run may have a level of its own. RocksDB 11.8 prints all levels into a buffer of 1,000 bytes on its stack, and with 560 it crashed. `3acb842` had 400.
- That merging was slow for its heap. Two trees of losers (`165dd79`, `2020b58`) changed a restore's CPU by under 3%. We had also misread `perf report --comm`, which counted other threads' `memcmp`.
- That a merge of equal layers keeps its batches small by itself. Their blocks all end at nearly the same key.
- That a table can be judged by its writes. Then one that is being filled is taken for one that only grows. Lookups tell them apart.
- That a saved filter need only reach as far as the label. A restore does write the later rows again, but a test that restarted without one lost a row. The intact blocks after the label's are now kept too.
