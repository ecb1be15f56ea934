# An executor runs an oversized epoch in slices

**Problem.** At `1909e44`, a few dozen reads that each named one row of 64 KiB a thousand times made one message of 3 GB. The
mesh refused it and the node stopped. The reads were in the order log, so every replay stopped again. With fewer reads a node
only outgrew its memory: 2,633 MiB where `memory_mib` was 1,024.

Reads were the cheapest case of a general fault. A batch was bounded by its events' own bytes, and by the keys of earlier
batches. But an event of 50 bytes can declare 10 MB of keys, borrow and write 640 MB of rows, and return 64 KiB, and none of
that is known until after it is ordered.

**How it got past the tests.** Tallyway's rows have a few dozen bytes. The one test of large answers ran embedded, with one
request at a time, and checked only the HTTP share. The simulation had large rows, but never looked at a message's size.

## Options

Only the last was built. The others were reasoned.

| option | why not |
| --- | --- |
| Size batches from earlier epochs alone | A burst after small events has eight full epochs ordered before the first estimate. It is kept as a second measure, so that steady heavy traffic needs no slices. |
| Reserve the worst case for each key | 64 KiB a key makes the standard load's epochs 800 MB. |
| Abort an oversized epoch, and run its events in later, smaller ones | It is the only one that also bounds written rows without a disk. But every shard must hear every executor's verdict before it lets a result out, the epochs in flight behind it are void, and checkpoints must hold a backlog. A result's `epoch` would depend on the limits, so old batches could not be cut at all. |
| Split only the frames, and put every large buffer on disk | It is swapping. An epoch's keys alone can be 40 GB a lane, and the planner indexes them. |
| Let the planner cut slices | It knows keys, and no sizes. |
| **Each executor pages rows in from their owners** (`4d75eaa`) | Chosen. |

## The choice

Executors share no written row, so one can stop and go on without the others knowing. An owner withholds the rows that
are over its share. The executor runs until it lacks a row or is full, returns its changes with a request for the next
rows, and forgets the rest. Later epochs wait for the last return, as they did for the only one. Nothing is agreed, and
nothing is undone. An ordinary epoch is slice 0, with the same hops as before. Its one new message is an empty return for a loan
that is only read, because its owner must not move on while the executor may ask again.

Four things did not fit that scheme.

- **Reads** have no effect, so an executor that has answered 8 MiB tells the gateway to ask again (`aa43725`). A row that a read names
  twice is sent once, which alone ends the reported case.
- **Keys** are needed before any plan. A lane with too many sends its later events undeclared. The planner then gives the whole epoch
  to one executor, which declares events again as it reaches them, and names rows by key.
- **One event** can be larger than a slice. If its rows don't fit, the owners first tell only their sizes. Over 64 MiB it is rejected, and
  otherwise it gets a slice to itself. A mark in the batch says that this limit applies, so that old batches keep their results.
- **Written rows and results** must stay until a checkpoint, which can only follow a whole epoch. They go to mapped files, the
  project's only `unsafe` code. Reading them back explicitly would have changed every reader of a row or a result. The index of written rows
  stays in memory, so a burst of many millions of distinct tiny rows was not bounded until [flushes](memory-bound.md#one-legal-request-killed-a-node-at-every-replay).

## Numbers

The peak memory of the largest node in MiB, with `memory_mib = 1024`, each after 24,000 small events. These are single runs of
`crates/ledgerline/tests/heavy` just before `4d75eaa`, on a 32-core VM at a load average above 100. The cache fills what is free up to 768.

| burst | 2 shards of 2 | embedded |
| --- | --- | --- |
| 48 reads of one large row a thousand times | 277 | 393 |
| 10,000 events and 44 reads over 10,000 large rows | 935 | 887 |
| 10,000 events that each write and return 60 KB, with a kill of every node | 901 | 955 |
| 1,500 events of 9,995 keys, and 1,000 events of 1,005 keys of 1,000 bytes | 693 | 774 |
| events with 63 to 126 MiB of rows | 767 | 859 |

A cluster of `1909e44` was flooded with such reads until its nodes took 11 to 16 GB each and answered only 503. Restarted, they took 6 GB
again at once. The code of `4d75eaa` replayed the same log within a second and 300 MiB, and gave the right answer.

## Wrong guesses

- The first simulated sweep had no wrong answer, but 8 of 1,000 seeds stalled for 30 s. They were crawling: each slice waited for the store, also for
  tiny rows that it had just fetched. Slow epochs made clients repeat their reads, and each repeat cost a slice though it was only deferred. Now small rows
  are always prefetched and kept, deferred reads borrow nothing, and a replica that had to ask for one slice asks for the next at once.
- The first check of loans allowed one whole transaction beyond the limit, and missed a planted owner that withheld nothing.
- Forged plans found that a lender named twice made the count of waiting bytes negative.

## What catches its kind now

Three simulated seeds in four scale the limits down to hundreds of bytes, and the check `Bounded` measures what is sent. Seven planted bugs cover
the new paths. The `heavy` test runs the bursts above on real processes and reads their peak memory. `chaos` has the fault `huge-reads`.

## A replay waited for a dead replica at every slice

Seed 701444 at c741894 stalled. An executor that replayed an epoch of over 100 slices asked only the one lender that it knew to be past that
epoch, and that one had died. It asked the other after 400 ms, and did the same for the next slice. A replica that has once failed to answer is
now no longer asked alone. That seed passes with this change. It took 3,000 seeds to find, and no test keeps it, as seeds change with the code.

## Revisited: reading keys maps their rows

The full check at `884d92e` failed, as an embedded node with 1,024 MiB took 1,152 for the events that each write and return 60 KB. Ten runs side by side on a 32-core Xeon VM, with their files in memory, failed four times, and the rest
peaked at 872 to 958. We suspected that day's tracks and row forwarding, but one run in ten failed with both switched off.

Sampling the process every 3 ms showed 400 to 600 MiB of mapped files that came and went within a tenth of a second. A profile of page faults named the threads that put a checkpoint into the state store. They pass over its spilled rows
several times, and some passes look only at the keys. The kernel maps 64 KiB around each fault, so such a pass maps everything, far faster than the thread that sweeps those pages away.

A reader of a spilled checkpoint now sweeps after every 16 MiB, as a writer already did. Twenty runs then peaked at 586 to 774 MiB. The test is unchanged.
