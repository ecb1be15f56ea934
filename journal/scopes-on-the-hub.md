# What is serial in an epoch with scopes

## The problem

[Timed on every load](runs/every-load-on-both-schedulers.md), the hub beat b4edeaf4 on all but the statements example: 192,000 events/s against 201,000, and the planner's 248,000.
The target is 600,000. TPC-C finished 14,700/s, and its target is 30,000. The hub's node kept little more than one core busy with jobs under either.

**The first guess was wrong:** that appends went to the hub needlessly. One event in twenty of that example is a refund, which declares `write_any` on the accounts and their statements.
So every event conflicts with one, whatever the marks say, and each epoch is one chain: apply, finish, store, read the withheld rows, apply. Only a shorter chain helps.

**Method.** The machine had 32 cores and a load of 60 to 190 from builds, which the runs outranked. Each run was overloaded and measured 3 s. Statements had 2 shards × 2, a million wallets and
5,000 pages/s, and was verified. TPC-C had one process and 8 warehouses, and was not. **These figures guide, and are no rates.** A build took 7 to 11 minutes, so changes were timed in groups.

## A shorter chain

The shares are of the chain's 5.5 µs an event, estimated from a profile of the hub's node.

| was in the chain | share | now |
| --- | --- | --- |
| Sorting all changed rows by key, so that replicas return them alike | 10% | Each event sorts only its own unnamed writes. |
| Outcomes and digests, before the rows were returned | 5% | The thread that applied returns the rows at once, and another makes the outcomes. |
| Hashing keys in the overlay | 14% | A named row's first write is not hashed, as its slot is known. A new entry is not read back, which waited for memory. |
| Finding the events to scout, and summing rows that nobody asked about | 3% | The first is done before the turn, and the second not at all. |
| For TPC-C: sorting the writes of every table for any scan, and allocating each row that a call copies | about 12% | Only scanned tables are sorted, and copies go to an arena. |

| finished a second | statements | TPC-C |
| --- | --- | --- |
| 20a30d89 | 182,000 | 12,700 |
| with the table above but for the entry that is not read back, **and with the frames' prefetching of 6fd0db1e** | 287,000 | 16,100 |
| with that entry too, and private appends | 261,000 | not run |

Each is one run, and the prefetching's share of the gain is not known. The last two rows do not differ beyond the noise.

## Private appends

A parent's scope that only one event of an epoch uses, and that it may write, is lent like an absent row. The lane runs the event unless it may look something up, and returns its rows by key.

- **Earlier epochs don't matter.** A blind write depends on no row, and epochs are stored in order. So an account that appends once an epoch stays private as far as its scope goes.
- **Its own epoch does.** An owner stores early returns before it answers the hub's rounds. So a named row under that parent, or a scope of the whole table, makes the scope shared.
- A handler of an older row type looks the row up when it puts one. Its lane has nothing to show it, so that counts as a miss, and the event goes to the hub.

| `statements bench --no-refunds`, in turns | finished a second |
| --- | --- |
| every scope shared | 320,000; 329,000; 376,000 |
| private appends, and the entry that is not read back | 365,000; 422,000; 447,000 |

The busy merchants' events, about half of all, still run on one thread.

## What is left

- **Statements:** by the second profile, applying is about 1.9 µs of the chain's 3.5, and most of the rest is round trips. 600,000/s needs both halved. The hub could keep the rows that it has
  written through a scope, and so not wait for the store, but what an owner answers must then not depend on how far it has settled.
- **An epoch with scopes has no [parts](hub.md#parts).** With only parents' scopes it could, if a named row joined its parent's group.
- **TPC-C** has a flat profile. Finding rows in ordered tables is a quarter of it, and the example's own text type a tenth. A flatter tree with batched look-ups would gain about a tenth, and was not built.
  Remote payments join all warehouses into one group, so 30,000/s needs [passes](passes.md) on the hub.
- A busy row that is only read, and rules that take 5 µs, were not timed. The first is lent as copies. The second gets the lanes' threads, and at most four parts at the hub.
