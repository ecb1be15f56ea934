# Keys and rows between jobs

## The problem

With the hub, one process finished 2,700,000 events/s, and the target is 5,000,000 at 3.5 µs. A profile of 10 million wallets at that rate showed 5.85 µs an event, and no function above 6%.

| ns an event | |
| --- | --- |
| owners: marking, reading, lending and storing | 1,400 |
| declaring, with decompressing, parsing and the sampler | 1,000 |
| applying, with the guard | 850 |
| lanes and the hub: loading frames, digests and returns | 750 |
| answers, wake-ups and the allocator, in jobs | 400 |
| all other threads | 1,450 |

Each key goes through about 26 passes, at 10 to 50 ns each. The 60 hottest instructions had 15% of the samples. Nearly all of them were a first load from a buffer that another core
had written, or a wide load just after narrow stores. Such a load waits for all earlier stores, and those were to cold lines too.

The hub's one thread was the limit on the rate. It took 780 ns for each event of the `one-group` load, and about 38% of the standard load is one group.

## What was changed

| before | now | why |
| --- | --- | --- |
| A range's keys came in the order of their events. | A chunk sorts them by table. | Each later pass branches on a key's length and its table's home. |
| Loans, work and returns had three forms, with numbers of variable length. | One `Mention` with a head of four bytes. A short row is copied with the bytes after it. | No branch depends on a kind or a length. It costs about 2 more bytes a key between shards. |
| A lane's frame held its whole chunk, about 1 MB. | It runs 64 transactions at a time in one frame. | That frame stays in the cache. A chunk that runs out of room needs no second pass. |
| Marking searched a table for every key. | A bit filter rules out new keys, which are then chained with no search. | Four keys in five are new. |
| A busy key was found again in each of nine earlier epochs. | It leaves an epoch's list once a later epoch may write it. | |
| A generation's index probed entry by entry. | A bucket is one cache line, and its eight hashes are compared at once. | A new id is looked for in three or four generations. |
| The hub's frames relied on the processor's prefetching. | Each step asks for its buffers, slots and rows a few events ahead. | A frame of 10,000 events takes 9 MB, and its four steps run on different cores. |
| One thread carried all rows over, in the turn. | Each part carries its own, in bursts. | It was about a seventh of the turn. |
| The engine's thread woke a thread for each job. | It wakes three at most, and those wake more. | Waking was a third to a half of that thread's time. |

## Measurements

**No rate here is the machine's.** Other work kept a load of 50 to 170 on its 32 cores, and the ledger got about ten. The old binary was an ordinary release build, and the new one
incremental, which inlines less. The changes were timed together, as a build took over ten minutes. So **the gain of each alone is not known.**

Embedded, native topics, 10 million wallets, 3,000,000/s offered for 3 s, in turns. These runs were not verified. Another of the new binary was, with 10 million events.

| | µs an event in jobs | µs an event in all |
| --- | --- | --- |
| 9b37729c | 3.83; 3.28; 4.16 | 5.56; 4.44; 5.55 |
| with the changes | 3.21; 3.32; 3.46 | 4.56; 4.74; 5.08 |

The median in jobs falls by 13%, and one pair shows no gain. Beside the parser, which did not change, jobs took 21.6 times as many samples before, and 17.7 after.
In one pair of runs of `one-group`, the rate rose from 1,300,000/s to 1,720,000.

The index's buckets, the carrying by parts and a third prefetched line for a resident row came in a second step, which left that ratio as it was.

## What failed

| tried | result |
| --- | --- |
| Spreading a burst's prefetches among the work on its keys, 16 or 32 keys ahead | Slower in all six rounds of the `range` example, in turns within one process. Reads took 256 to 328 ns an event against 206 to 246, and writes 336 to 699 against 239 to 485, at 16 keys. [Back to back](rows-in-memory.md#rows-inline) stays. |
| One codegen unit for the application, in place of 16 | In the `cost` example, applying took 231 to 234 ns against 243, and declaring 296 to 302 against 280 to 285. That is no gain in all. Link-time optimisation was not tried. |
| Writing an output's JSON without a call of `memcpy` for each piece | Nothing that could be told from the noise. |

The guess was that most of the time went to mispredicted branches and cache misses, and that removing those would halve it. What is left is flat, and seems to be instructions: applying takes 240 ns
on a warm frame with no guard.

## What is left

- **Rows take about 700 ns,** as they do in a prototype with fixed rows. Giving ranges home threads was not tried. A row is stored 20 ms or more after it is read, and by then no cache has it.
- **Declaring takes about 900 ns,** of which the parser is 200 and the sampler 100.
- **The serial step is about 410 ns,** as estimated from the profile. The guard is a tenth of that, and could ask the sampler while a frame is prepared.
- **The window keeps whole frames,** though later epochs need only their rows. Those are a quarter of a frame. With epochs of 144,000 events the frames take about 1 GB, all of it fresh memory at first.
- The number of ranges, the window and the size of an epoch have still not been timed on a quiet machine.

## A second search for cheap gains

**It found none, and no code changed.** The profiles and runs are of e131f614, with a prebuilt RocksDB, on 10 cores of a 32-core Xeon (Emerald Rapids) VM. Other work kept its load at 50 to 165, and it has no
hardware counters. So no rate means anything, and a difference in CPU of under a tenth cannot be seen. `verify` passed on every run.

### Link-time optimisation

The whole binary was built with thin LTO and one codegen unit. That took 67 minutes of CPU, and 20 by the clock. Figures are the node's µs an event, for an embedded ledger with native topics in a tmpfs.

| | the usual build | thin LTO, one unit |
| --- | --- | --- |
| in turns: 4 million wallets, 700,000/s offered for 4 s | 5.86; 6.21; 5.97 | 6.40; 6.11; 6.54 |
| both at once: 1 million wallets, 300,000/s offered for 7 s, epochs of 40 ms | 6.84; 7.56; 7.20 | 7.39; 7.86; 7.07 |

It was cheaper in two pairs of six, by 2%, and dearer in four, by 4 to 10%. Three more runs of the usual build took 6.22, 5.73 and 5.62. So the release profile stays. Fat LTO, thin LTO with 16 units
and profile-guided optimisation were not tried.

### What the profiles show

- **Huge pages are in use already.** They held 91 to 93% of the node's memory in three runs, on a kernel that gives them only on request.
- **Before the first checkpoint, jobs take 86% of the node's CPU,** and the listener 8%. Owners take 15%, Tallyway's parser 6%, `memmove` in jobs 4%, and the guard with its sampler 4%.
- **A new ledger's first checkpoint goes through RocksDB,** since a table is found to be [mostly inserted into](row-files.md) only when a checkpoint is committed. In one run with 10 million wallets, sorting, ingesting
  and fetching took 5.4 s of CPU for the first checkpoint, and about 0.7 s for the second. Short runs include that, and a ledger pays it once.
- **The hub's copies have no one source.** On 4 shards of one replica, `memmove` was 6.5% of the hub's jobs. A third of that was in buffers that grow. Loading frames was 8% of its jobs.
- **Why an overloaded ledger leaves cores idle is still unknown.** In one run on the shared disk, three of eight slow epochs waited longest for their receipt, for up to 1.2 s. That points at the disk, and was not followed up.
