# Resident tables leave RocksDB, and restart from a local image

**The problem.** A resident table was in the engine, and also in RocksDB, under an [overlay](overlays.md) that took in every checkpoint and was
compacted for nobody. That cost about 1 µs an event, and a restart scanned it all. The table also passed through the read cache, which had a
mode for holding whole tables, so a row could be in five places.

## The choice

78e3ec0 put all of the engine's rows under `engine/src/rows`, with one `Home` for each table. 7126e64 made the rest of the change, and deleted overlays,
flattening, the cache's whole tables, its scans and its sweeps. Only the chosen options were built.

| how an image is made | verdict |
| --- | --- |
| From the checkpoint store | It is exact, and needs nothing of the engine. But reading 82M rows from layers takes about 35 s of CPU each time. |
| From the last image and a local log of deltas | Every change is written locally once more, and it is an LSM tree of our own. |
| All slots at one checkpoint, copied on write | The hot path would check every write, and memory could double. |
| **A few slots at a time, while the engine runs** | The image is fuzzy, and the layers since its beginning make it exact, as they do for a half-ingested checkpoint. The engine only copies. |

An image counts once its own replica has stored a checkpoint that is as new as its newest row. It names that checkpoint's stamp, so a history that was
abandoned, or an epoch that was run differently after a poison verdict, cannot come back through it. The hash index is rebuilt at loading, since its seed is the process's own.

| how a table leaves | verdict |
| --- | --- |
| By a state sync that restores it into RocksDB | The engine needs no moves at all. But both replicas would stop for seconds at the same moment. |
| As a flush | The same stop. |
| After the epochs in flight, as before | A table that overflows meanwhile refuses writes, and a checkpoint that skips it would lose those. |
| **At once, with all its rows** | The state store answers fetches from those slots while it writes them out. No table is ever stale, so that state went. |

A table arrives by a call that the engine can refuse, under the table's lock, so there is no moment at which neither side follows a checkpoint. And RocksDB keeps a
table until 1 in 256 of its rows has changed. Otherwise a restored `entries` would leave RocksDB only to be written back after its first epoch.

## What we measured

One run on a 32-core AMD EPYC VM that ran nothing else, with the load generator on it and under 2 s stolen. It is 7126e64 with the prebuilt RocksDB, under `perf`,
and was not verified. The embedded ledger took 500,000 posted events/s for 130 s, with 40M wallets.

| µs of CPU an event | 15 to 35 s | 113 to 133 s |
| --- | --- | --- |
| executing | 1.92 | 1.82 |
| declaring, planning and answering | 1.47 | 1.40 |
| the engine's and the owner's threads | 2.22 | 2.01 |
| fetching | 0.71 | 1.11 |
| sorting, uploading and ingesting | 1.64 | 1.94 |
| images | 0.02 | 0 |
| HTTP and the order log | 0.65 | 0.65 |
| **all** | **8.64** | **8.97** |

It was then killed, and was ready after 2.9 s. Its images, 950 MB for 82M rows, loaded in under 0.5 s from the page cache, and the changes since took 1.45 s.
2 shards of 2 on that machine did 996,000 of 1,000,000 posted events/s for 40 s, verified, at a p99 of 2.7 s, which is not held.

A new image is due when as many rows have changed as the table has. Later, a restart would read more than a base. Sooner, images would write more than the deltas do.

**Too little memory is as bad as before.** With 5M wallets, `memory_mib = 1100` and 110,000 events/s on four shared cores, the two large tables left under load, and the ledger
fell behind. So did 78e3ec0. The peaks were 1,069 MiB against 944, and the longest waits 3.7 s against 1.9. A table that would have been cached whole, but cannot be
resident, now starts with a cold cache.

## The engine's thread

The embedded ledger topped out at about 1,030,000 events/s on such a machine at 7126e64 (one run), and at 1,092,000 and 1,100,000 at d5690bb, in unverified runs of 24 s. Its epochs have 16,000 events. **The goal of 1,300,000 was missed** [at that commit](a-million-a-second.md). An epoch is returned two periods after it is lent, so
the largest strand sets the pace, and the engine's thread is close behind. That thread's profile is flat: no function has a tenth of it.

| step | result |
| --- | --- |
| Copy a declared batch's buffers, and don't shrink them (7126e64) | mimalloc shrinks a large block by giving back its tail, which splits the huge page. Its arenas were then wholly in huge pages. |
| Keep each key's slot beside its address (f3dfc82) | Dealing rows out, and finding those to forward, no longer read every key. |
| Forward rows before the strands' payloads are made (b6fe489) | The time from lending to return went from 28.8-30.8 ms to 28.4-30.2. The stall below spoilt the rates. Removed in aad8476. |
| Find each row once | Not built. The second search is about 2% of the engine's thread, and a remembered place would need a check that its slot was not rebuilt. |
| Run rows in place | Not built. It moves the waits for memory from eight threads into the strand that is the limit. |
| Move rows less in `get` and in the read-back (ad1913f) | [`apply` takes 15% less](tallyway-event-cost.md#revisited-stalls-from-moving-rows). |

## Tests

The engine's simulator answers fetches of an evicted table only from the rows that came back, and evicts within epochs. In a third of the seeds of real nodes, tables lose their memory every few
seconds: 120 seeds wrote 591 tables out and loaded 99 images. Eight new planted bugs are caught, among them two stale images and two rows lost in a move.
Seed 1311 of real nodes failed on a trial commit, with 1,714 of 1,737 results published. It has no brokers, and its trace shows 23 events whose retries ran after the run's last checkpoint, which is
where the audit looks for results. The simulation took that checkpoint once no client would retry, but such a client may still listen to an earlier copy. It now waits for those, and a quarter of the runs hold one up on purpose. Without the wait, 4 of 131 seeds then failed in the same way.
The audit is unchanged. A rebase lost that commit, so the seed could not be replayed, and in 500 other seeds no copy was so late by chance. We do not know what delayed it. But a late request breaks no promise, and its results were
only missing from a checkpoint that was older than they were.

## A real power cut while images were written

2 shards of 2, three log servers and an S3 server ran on eight AMD EPYC VMs (`3c9cf12`), with 4M wallets and 80,000 posted events/s. The nodes' disks were capped at 5 MiB/s, so that an image took seconds. Twice, all eight lost
their unsynced writes and their processes at once, while the clients went on retrying.

| cut | found on the nodes' disks | after the restart |
| --- | --- | --- |
| during the first images, when RocksDB had given the tables up | each had an unfinished image of 2 to 18 MB, and no whole one | all four restored those tables from the checkpoint store, and ran after 5 to 7 s |
| while a node had written 18 MB of a table's second image | that table's first image | all four loaded their older images, and the checkpoints since. An event waited 45 s, which ended when we lifted the cap |

**`verify` passed on all 13.6 million events** and the final tables. Stolen time was not noted.

## Wrong guesses

- A table's room to grow was what all tables left free, counting one that was being written out. So one eviction took every other table with it within 50 ms (ed815de).
- Emptying a table in RocksDB seemed cheap as one range deletion and a compaction. That read all 40M rows, under a lock that checkpoints need, and stopped results for 5 s in four of six runs at full load.
  Its files are now deleted outright (7c7b509). With 40M wallets at 100,000 events/s, RocksDB's threads then took no CPU. The runs at full load were not repeated.
- Catching an arriving table up seemed safe to abandon halfway. It would have put back rows from an older checkpoint, so the engine now measures first, and refuses a table untouched.
- We expected fewer lines. Images, and moves that cannot fall back on RocksDB, took about as many as overlays and whole tables had.
