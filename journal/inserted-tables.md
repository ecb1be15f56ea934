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

**Sharing one file between the checkpoint and the replicas was not built.** Its bound, from these profiles: RocksDB's file as the checkpoint's would save the uploader about 0.2 µs of encoding, and its sibling about 0.45 µs
of writing, less a download. That is under a twentieth of an event. The checkpoint store would take 43 bytes a row in place of 32, and its format would be RocksDB's.

## On a machine of its own

A 32-core EPYC VM, `scripts/benchmark.sh --embedded` with 40M wallets, RocksDB built from source, one run each, **all verified**. Its CPUs waited under 3 s for the host in each run, and a synced write took 0.3 to 1.5 ms afterwards.

| | |
| --- | --- |
| 900,000/s for 60 s, `9f36eb2` | held, with a p99 of 125 ms; 9.3 µs; 9,775 MiB |
| the same, `ecefc5f` | **not held:** it kept up, with a p99 of 225 ms; 8.2 µs; 6,835 MiB |
| 500,000/s on 100M entries, with a kill | ready after 3.1 s, and an event waited 4.2 s; 9.8 µs |
| 500,000/s for six minutes | 9.8 µs and 7,778 MiB in the first minute, 8.8 µs and 7,901 MiB in the second. **It fell behind in the third, and was cut short.** |

That last run looked like [starved checkpoints](one-shared-disk.md#background-writes-take-turns), which were then reproduced and fixed. It was not repeated, so **a flat six minutes has not been shown.**

## What still grows with age

- Merging layers begins after 128 checkpoints, and then costs about 0.9 µs for good. Half of it is `entries`.
- A merge of 128 deltas takes about 350 MiB, most of it, we think, kept by the allocator. With 32 reads of a folder at once it took 530. A node with `memory_mib = 2048` then gave up a resident table and fell behind;
  its rows were verified after a restore from nothing. With four reads at once, the same load was held.
- The one absent key in 2,000 that passes the filter asks every sorted run: 0.25 µs an event at 214 runs.
- Compaction is put off, and not abolished. After 1,024 files, which is about twelve minutes at 500,000/s, each row is rewritten once, at about 1 µs. That was tested, and not timed.

## Wrong guesses

- That no row of such a table is worth caching. One event in twenty is a refund of a payment that is a dozen checkpoints old, and asking one sorted run costs 1 to 1.5 µs.
- That a run may have a level of its own. RocksDB 11.8 prints all levels into a buffer of 1,000 bytes on its stack, and with 560 it crashed. `3acb842` had 400.
- That merging was slow for its heap. Two trees of losers (`165dd79`, `2020b58`) changed a restore's CPU by under 3%. We had also misread `perf report --comm`, which counted other threads' `memcmp`.
- That a table can be judged by its writes. Then one that is being filled is taken for one that only grows. Lookups tell them apart.
- That a saved filter need only reach as far as the label. A restore does write the later rows again, but a test that restarted without one lost a row. The intact blocks after the label's are now kept too.
