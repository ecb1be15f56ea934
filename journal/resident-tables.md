# Tables that fit in memory change in place, and threads share the owner's work

Resident tables [have since left RocksDB](images.md), and move in another way.

**The problem.** A row that was in memory anyway was handled in three places. The engine looked for it in each generation and
gave it a cell, a fetch copied it out of the read cache, and after the checkpoint another thread put it back there. And all the
engine's part ran on one thread, at about 1.5 µs an event, which capped a node at some 730,000 events/s.

## Threads

| option | verdict |
| --- | --- |
| Each thread is an owner of its own in the plan, with its own loans | Payloads would depend on the number of threads, so all nodes would need the same, and messages multiply. Reasoned. |
| Ranges of rows travel into jobs and back | Every step of the owner gets a waiting state, and a merge. Reasoned. |
| **The engine's thread cuts a step into tasks, helps with them, and waits** | ff82b2e. The state machine and every payload are as before. |

Rows are split into ranges of slots, each with its own generations. Finding and taking back go by range. Lending only reads, so
it goes by stretches of the loan, whose bodies need only be joined. A step of under 8,192 rows stays on the engine's thread.

## Resident tables

| option | verdict |
| --- | --- |
| One structure for all tables, with no generations | Eviction goes row by row again, and oversized epochs lose their way to the disk. Reasoned. |
| Write through: in place, and into an indexed generation too | A table could be dropped at any moment, but each write still costs a cell and a place in an index. Reasoned. |
| Each row points to its last write in the log, so that a part has it once | Five more bytes for every row. The sort drops repeats for nothing. Reasoned. |
| **The cache hands its packed slots to the engine, and writes are appended to a log** | 83224ca. |

- **An address is the key.** Nothing is reserved, so nothing can dangle when a slot is rebuilt. The lookup is made as the row is
  lent, and again as it comes back, 64 at a time. A table that keeps its keys in order needs only another kind of slot.
- **A checkpoint takes the log by pointer.** The log is part of the generation, and counts against the same bound.
- **RocksDB still takes in every checkpoint.** So a table can leave memory at once, and restarts, damaged disks, resizing and exports
  have no second path. Exports and merges never read a node's tables.
- **A table moves when no epoch has reserved rows.** One that arrives copies what the generations know. One that leaves gives its
  logged writes cells, and its slots go back to the cache, which shrinks them as it does any others.
- **An oversized epoch cannot wait for that.** A table that is far over its room refuses the write, generations take over in the
  midst of the epoch, and the cache loads the table again afterwards.
- **A state sync keeps the tables, with nothing to undo.** A replica that is behind has written only rows that the way to the newest
  checkpoint sets again. If it is ahead of that checkpoint, or a poison case has been opened, the cache forgets them.

Tables that expire, have large rows, or mostly get new rows stay with the generations.

## What we measured

A 32-core AMD EPYC VM that ran nothing else, with the load generator on it. Posted events, no Kafka, 40M wallets, the standard load,
RocksDB built from source, and every run verified. Stolen time was 0.5 to 2% of the CPU time used, and 5% for the last row of the
table. These are single runs of 7 s at each rate, so they come before most compaction. "After" is c02f155's change on af1664c. That
also has other people's work on executing and the API, so only the owner's part of the difference is this entry's.

| | before (ea92713) | after |
| --- | --- | --- |
| embedded, 500,000/s: p99, and CPU an event | 114 ms, 9.8 µs | 55 ms, 8.7 µs |
| of that, the engine's and the owner's threads | 1.7 µs | 2.3 µs |
| fetching | 0.9 µs | 0.3 µs |
| embedded, the most it managed, not held | 615,000/s, its engine's thread at 100% | 713,000/s, that thread at 62% |
| 2 shards of 2 | not run | 600,000/s held at a p99 of 70 ms; 796,000/s at most |

**The goals of 1,500,000/s at 5 µs, and of 1,000,000/s on 2 shards of 2, were missed.** No thread was saturated. An epoch lent, ran and
returned before the next could lend, which row forwarding on one shard has addressed since.

**The owner costs more than the prototype's 0.4 µs.** It now does the lookups that fetches and ingestion did, and does them on the
serial path. In a profile on a shared machine, two thirds of lending was the loads of cells and records, at about 45 ns each although
64 are issued together, and taking back waited for the same lines again. We suspect the VM's page walks, and have not shown it.
Prefetch instructions in place of those loads overlap the waits with the rest of the work too. They came after the table above (5de0236). In two
profiles side by side on a shared machine, at 200,000/s with 20M wallets, the work on rows fell from 1.06 and 1.08 µs an event to 0.84
and 0.89. They are the engine's only `unsafe`.

**Slots must not fill together.** Every slot was loaded with an eighth of room, so all 4,096 of a table needed their first rebuild,
and its fresh memory, within a few seconds. That had been the ingesting thread's trouble, and was now every epoch's. With uneven
room (c02f155), the p99 of 36 s at 250,000/s fell from 42 ms to 21.5, and the worst second's from 53 to 28. The node's peak rose from
5,090 MiB to 5,335.

**A restart still misses its goal.** With every node of 2 shards of 2 killed at 250,000/s, replay began after 3.0 s and new results
came after 5.2 s, against a goal of 3. Replay ran at about 450,000/s, against 1,250,000.

- Nearly all of the 3 s is scanning RocksDB, at 0.3 µs a row, for 164M rows on one machine. A local image of the packed slots would
  load far faster, but is a second format to keep, and to check for damage.
- Replay repeats the epochs as they were cut. Each has 7 ms of events and takes about 4 ms, since it makes the same round trip as
  before. Only running several epochs as one would change that.

## Tests

In the simulator each process has 1, 2, 3 or 8 threads, and its own habits of handing tables over and recalling them. Replicas
compare every payload and part, so whatever depends on either shows as a disagreement. Seven new planted bugs are caught, the latest by seed
235. The cluster simulator reaches evictions only rarely, 11 times in 160 seeds.

## Wrong guesses

- An undo log seemed necessary to keep tables through a state sync, until we saw that a restore overwrites all that it would undo.
  That takes the replica to have run its epochs as the checkpoint did. One that had run an event which was then rejected as poison had
  not, and gave wrong answers. A review found that after the change had landed (feb6a28).
- The cache skipped a table's changes until its last slot was back, so a slot that was loaded meanwhile could miss a checkpoint. The
  same review found that (35578e1).
- An overlay's merge sorted all of a slot's operands at once. With 120,000 rows placed in one slot and rewritten by 39 checkpoints, loading
  it took a state store of 128 MiB to 414. Merges now drop overwritten rows as they go, and a change of over 1 MiB to one slot goes to
  the plain rows (4117d36).
- A table that leaves gives its logged writes cells before its own memory is free, so a burst of rewrites costs more than without
  residence. An embedded ledger with `memory_mib = 1024` had every row rewritten twice, by events of 1,000 rows, once each way on a shared
  machine. With 3.5 million rows it peaked at 775 MiB, and at 662 with residence switched off. With seven million it was stopped at
  1,484 and at 1,119. That is not fixed, and [limits.md](../docs/reference/limits.md) says so.
- The first eviction gave cells only to what the logs held. A table that had left before has newer values in an older generation's
  cells. That was found by reading, and is now a planted bug.
- The cells of an evicted table counted as unsaved. On an idle ledger they held back new events, and so the epoch that the next
  checkpoint needed. Seed 80467 stalled on that before the change landed.
- Waking helpers for 2,048 rows each cost a third of what the owner took in all, on an overloaded machine. The least is now 4,096.
- `hot_slot` failed in 8 of 40 runs, at its check that the table is resident, and we took that for a race with the warming threads. It was
  dice. Slots get random room to grow into, so that they do not all grow at once (c02f155), and a table was refused if a slot's *memory*
  passed 4 MiB. The same 120,000 rows took 3.5 to 4.4 MB, so one node could hold a table that its sibling refused. A slot is now judged by
  its rows, and the unchanged test passed 32 of 32 runs. Running a new test once had hidden this.
