# The hub, as it was built

[hub-design](hub-design.md) has the rules. This entry says where the code departs from them, what was measured, and what is
missing. The code is in `crates/engine/src/hub`. It is the only scheduler. **`9b37729c` is the last commit with the planner,**
and the options `--hub` and `scheduler` below are of that commit.

## The problem

Every size of ledger stopped near 1,600,000 events/s. The engine's thread waited for each step of the owners, a batch was
declared on one thread, and only two epochs could be lent at once.

## Choices

| question | choice | why, and what lost |
| --- | --- | --- |
| What is a payload? | One for each step and pair of a lane, shard or hub. It has a *piece* for each chunk and range. | A payload for each chunk and range would be about 770 an epoch in one process, each through the exchange's maps. Every receiver needs all pieces anyway. Within a shard the pieces are handed over as they are, and only hashed if there is a sibling to compare with. |
| How does a turn pass? | A run that is early is left at a turnstile, and the thread that ends the turn before goes on with it. | Threads that block for their turn need a pool of their own, pay a wake-up in the serial step, and cannot be simulated. Going through the engine's thread pays two. |
| How does the hub name a row? | By its *cell*: the key's number in its range and epoch. A later epoch refers to that epoch and cell. | The hub then hashes no key, and keeps nothing but its last few frames. |
| What if rows are too large? | The owner withholds them, and the hub asks by key once the epoch before has settled. | The same round serves scopes, later slices, undeclared events, and rows of an epoch that ran in slices. So there is one slow path. |
| Where are marks? | Each epoch has a small table for a moment, and the earlier epochs' hashes are read past it. | See below. |
| How many threads does a light load wake? | A job takes ranges until they have 2,048 rows to work on. Under 512, the engine's thread does it. | No payload depends on that. |
| Which queued job runs first? | The hub's turn, and then the oldest epoch's. | At first answers came last, as nothing waits for them. On starved cores they then waited 5.4 s, until the window was full. |
| How many ranges? | 16 with one or two shards, and 4 a shard up to 16 shards. | They add pieces, and no messages. Not timed against other numbers. |
| How wide is the window? | 10 epochs, as `lent_epochs` in the layout. Epochs begin so that about 4 are in use. | A wider one sends a few more events to the hub, but leaves its largest group as it is. Not timed against other numbers. |

## Measurements

[A later comparison with b4edeaf4](runs/first-timing-of-the-hub.md) and [runs on 24 machines](where-the-time-goes.md#the-hub-on-24-machines) supersede the rates here.

The machine had 32 cores and a load of 40 to 570 from builds, so **no rate measured there means anything,** and each figure is one run.
The one rate is from an idle 32-core VM whose host took a fifth of its time. It was measured before the marks, the parts, the window
and the order of jobs below were changed.

| embedded, native topics, 40 million wallets, verified, at `935c503b` | events/s | CPU an event | idle |
| --- | --- | --- | --- |
| planner | 1,590,000 | 8.4 µs | |
| hub | 1,840,000 | 9.2 µs | 30% |

**That misses the target of 5,000,000/s at 3.5 µs by far.** Jobs took 66% of the CPU. Reading and storing rows were 18%, and the engine's thread 2%.
From the profile, applying took about 1 µs for each of the hub's events, which were over half of all. That alone would explain the rate.

`stages --hub --events 16000` runs the engine on one thread, with every row coming from the state store. The best tenth of its epochs, in ns an event:

| | declare | lane | hub, all three steps | owner, mostly filling fetched rows | answer | engine's thread |
| --- | --- | --- | --- | --- | --- | --- |
| first version | 738 | 432 | 410 | 2,588 | 358 | 85 |
| with the new marks, and one pass over a chunk | 712 | 364 | 414 | 2,079 | 95 | 85 |

The answers' gain is not the scheduler's.

### Marks

The design guessed 10 to 15 ns a key for a table of the window's keys. It took about 120, as a range's table is never in the cache of the core that
gets the range. Now an epoch builds a table of its own keys in fresh memory, and reads the earlier epochs' hashes past a bit filter. Marking fell
from about 1,840 samples of that profile to about 430.

### Parts

About 55% of Tallyway's events go to the hub, but the largest group has [38%](tracks.md). So a run that must wait for its turn is cut into up to four parts,
which should raise the serial limit by up to 1.45 times. It also keeps what the planner's four executors did for slow rules. **The gain is not measured.**
A replica decides alone, so parts must not show in any payload. Returns go in the order of cells, and a run whose parts lack a row or outgrow
their room is loaded again as one.

### Look-ups as calls

On a ledger of one node, the hub is lent all ranges once its epoch is the oldest, and a row in memory is no miss. TPC-C on 4 warehouses, for 5 s on busy
cores, unverified:

| | offered | finished a second | rounds |
| --- | --- | --- | --- |
| planner | 6,000 | 2,590 | 417 |
| hub, by rounds | 6,000; 8,000 | 3,771; 3,400 | 942; 954 |
| hub, by calls | 15,000 | 9,600 | 215 |

The last run had a load of 75, and the others 130 to 140, so the rounds say more than the rates. A quarter of what remains is finding rows in ordered tables.

### Faults

`simulate-cluster 0..6 --waits`, with and without `--hub`, has an exact clock. In ms:

| fault | planner: p50, p99, longest | hub |
| --- | --- | --- |
| none | 13.1, 19, 20 | 12.9, 19, 21 |
| a zone is cut off | 13.6, 163, 411 | 13.0, 20, 147 |
| a zone crashes | 13.7, 62, 299 | 13.1, 29, 183 |
| a last replica pauses | 15.3, 260, 369 | 14.4, 260, 380 |
| nodes lose a log server | 16.5, 35, 58 | 16.0, 35, 47 |
| a node loses the log | 13.3, 83, 399 | 13.2, 78, 378 |

## What the simulator found

- A read at the hub showed a row as it was before an event wrote it through a scope. The frame knows only the slots that events name.
- With tiny limits, reads and searches that were going to be deferred still took their rounds, and their retries then choked the ledger.
- A round woke all 16 ranges, so it nearly always waited for a late job.
- An epoch closed while rows that it had withheld were still being fetched.
- With tiny limits, a lone node's hub answered about one read an epoch, and retries stalled the ledger (`simulate 114 --one-node --indexes --hub`).
  It had one executor's share for reads, where the planner has four executors. Now it has four shares. That seed then takes 178 simulated seconds, and 132 on the planner.
- With look-ups as calls, a slice ended when the hub had fetched many rows, which depends on what is in memory. A restarted node then saved the same rows
  with another sum of writes (`simulate 148 --one-node --scopes --hub`). Now a miss never ends such a slice, and the hub forgets what it has fetched instead.

## Deleting the planner

The hub did 2,700,000 events/s at 7 µs where b4edeaf4 did 1,350,000 at 8.5 ([the timing](runs/first-timing-of-the-hub.md)), so the planner went.
The engine had 27,253 lines with both, and about 21,600 without. **That misses the aim of fewer than b4edeaf4's 20,200.** A search for unused items
found little more. The hub takes 5,100 lines and the rows 4,100.

| what went with it | what is lost |
| --- | --- |
| relays, which only plans and loans used | The busiest node's messages in an epoch grew with the square root of the shards. Now they grow with the shards, to 2,550 on 512 nodes. The simulation's test caps them there. |
| the threads that shared a step of the engine's thread | A table now moves into or out of memory on one thread. |
| `Planning`, a batch's rules for plans | Nothing. An old batch's receipt is compared without its large reads, which the planner may have deferred otherwise. |
| `events_per_executor`, `relay_above_shards` | They are still accepted, and stored layouts that have them still load. |

### What the planner's tests found in the hub

- **A replay could get less far than the first run,** which makes `poison reject` refuse. A run in one part ends its slice and answers, and then hangs in
  the next. A replay in parts came to the held event first. An epoch with a held call now has no parts.
- **A huge batch's events, envelopes and outcomes stayed in memory.** Each chunk's were under the batch's share, and too small for a file. They are now spilled together.
- **A build could crash at every start without naming an event.** A private event runs while an earlier epoch is held, so its sample was saved before any checkpoint had it.
  The next build tried that sample without a guard. Samples after the checkpoint are now left to the replay.
- **A shadow compares only what its shard runs.** A hot row's events all run on shard 0, so a canary elsewhere may never meet a change. It still matches every receipt before it answers.

### The hub's memory

With 16 shards of 512 MiB and events of 100 shared keys of 1 KB, the hub's node took 799 MiB, and the planner's at most 330. Every lane kept within its own node's share,
but the hub waited for, and loaded, the work of all open epochs. It also kept ten frames, whose bound counted rows and not events. Now the facts say how large an
epoch's events are, the hub waits only for as many epochs as fit, and a frame with over 8 MiB of large events is not kept.

### Planted bugs

29 were in the deleted code. 15 are planted anew in the hub and the frame, and the hub already had the like of ten. Four have no counterpart, as nothing is postponed,
re-encoded on its way or dealt to executors: `a-round-overtakes-an-append`, `forwarding-renews-a-row`, `a-shard-runs-only-one-executor` and `two-bins-share-an-executor`.

## What is missing

- **One epoch's keys are in memory whole** at the hub, up to the bound on declared keys. [Its events need not be](the-receivers-room.md).
- **Scopes are shared, but for [private appends](scopes-on-the-hub.md),** and a table's written scope withholds all its named rows. So such an epoch has a serial round trip, and one thread.
- **Ranges have no home thread.** A row is read on one core and stored on another, and misses the cache twice. [between-jobs](between-jobs.md) has the profile.
- **A checkpoint costs one round trip,** which matters when early checkpoints come several times a second.
