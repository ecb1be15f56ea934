# The rows in memory: ranges that travel, rows inline, and one log

## The problem

At `b4edeaf4`, finding, lending and storing an event's 3.6 rows took over 1,500 ns. A resident look-up waited for memory three times: for
the slot, its cell and its record. The engine's thread joined every step of every range, and a cell's number was good only while its
generation and its table stayed put. So a checkpoint had a *closing* generation, a flush made loans give up their cells, and a move
drained all epochs. The [hub](hub-design.md) keeps many epochs in flight, and its ranges are nearly always away in jobs.

## Method

`cargo run --release -p ledgerline-engine --example range` runs 16 ranges on one thread, with three resident tables of 10 million rows
and a table of new rows. An event reads and writes one row of each, so four, chosen evenly. The filter costs nothing there. Figures are ns of
thread CPU an event, on a 32-core EPYC VM with a load average of 60 to 130. **Equal runs differ by up to a half,** so variants took
turns, within one process where they could.

## Handles are hints

| a handle is | what follows |
| --- | --- |
| a promise, until its epoch is released, as first designed | A table cannot grow, move or be flushed under it, or else each of those must mend the handles. That was the old code. |
| **a hint, checked at each use** | A resident row's key is in the cache line that is touched anyway. A stored row's handle names its generation by a counter. |

So there is no `release`, no closing generation and no late cells, and six planted bugs can no longer be made. A flush, a move or a search for timers needs
the ranges at home for a moment, and no empty window. A fetch's answer counts only if no generation knows the key, and none with a later write has been
dropped. Otherwise the row is cold again, and its reader asks again.

A range is behind a lock, though one job at a time has it. A replica that ends must get its resident tables back from running jobs, or the next one would
load them from disk.

## Rows inline

Each slot is a hash table whose places all have one size, chosen at each rebuild. A larger row is *outside*, one more load away, and is
prefetched in a second pass. A table for each slot, and not for each range, keeps a rebuild to about 10,000 rows.

| how a burst prefetches, in turns in one process | read | write |
| --- | --- | --- |
| each key as it comes, after loading its slot's fields | 406; 387 | 516; 508 |
| **the slots' fields, then all addresses, then the prefetches back to back** | **265; 248** | **365; 348** |
| that, into the first-level cache and not the second | 259; 237 | 374; 339 |
| that, with bursts of 256 keys and not 64 | 271; 248 | 356; 325 |
| that, with bursts of 24 | 282; 258 | 406; 375 |
| that, with one line for each key and not two | 308; 286 | 367; 346 |

The two figures are medians for epochs of 16,384 and of 4,000 events. Four tenths of a read's time had been at the prefetch instruction itself, on huge pages. The likely
reason is that it waits for the page walk, which a virtual machine makes long. With bursts of 128, finding, reading and writing came to **680 to 700** in all. Runs before
that had taken 860 to 1,200, and once 506 and 663, so only the table compares them. Until freed memory is reused, page faults add 150 to 250.

Wrong guesses:

- **A byte of slack for every row** took rows of 20 bytes to 39 in memory, where they had taken 33, and a test's table no longer fitted. They take 30 now.
- **The tightest stride is not the best.** Tallyway's limits begin with zeros. Each grew at its first payment, and went outside, so the busy rows were the slow
  ones. In a real ledger those loads were a fifth of reading and of writing, and rebuilds took 80 ns an event.
- **A least stride of 16** did not cure that, since Tallyway's keys take 8 bytes and not the 4 that the benchmark had. For the same reason they had missed the quick
  path for short keys. Now the first few rows that grow bring on a rebuild with a wider stride, and keys under 16 bytes are hashed and compared as two words.

The figures above are for keys of 4 bytes. With 8, and one table whose rows grow, those last two changes together gave this, in three pairs of runs:

| all, in turns | first 6 million events | second | third |
| --- | --- | --- | --- |
| before | 1,408; 1,416; 1,351 | 801; 866; 885 | 723; 752; 834 |
| **after** | **822; 903; 959** | **665; 701; 759** | **703; 768; 729** |

They were not profiled in a real ledger. Before them, the rows' functions took about 900 ns an event there: embedded on the hub, with 10 million wallets, at 300,000/s on four busy cores.

## One log

Every write to a resident table, and the first write of a small new row to any unordered table, is appended to one log for its range and table. Its blocks go to the
checkpoint [as they are](saving-rows.md). A new row has 16 bytes of index, and no cell, where it had 44 bytes and two copies. A row that is fetched or written
again changes in a cell, so that a large, busy row is saved once.

A log for each slot, and a bitmap of changed rows, were not built. The first would add a cache miss to each write, and the second one to each saved row.

## Ordered tables

An ordered table can be resident. A slot is then a `BTreeMap` of sorted runs of about 1 KiB, which copies share, so an image copies no row on the engine's thread.
A tree for each parent would cost an allocation for each of millions of small parents, and a slot keeps a parent's rows together anyway.

With 4 warehouses, all of TPC-C's tables but `history` stay resident. Fetches, which took 67 of 267 µs at `b4edeaf4`, are gone from its profile, and searching the trees
takes 7%. That is one run at 2,500/s, and was not timed in turns with the old code. **A cold look-up still takes 800 ns** (`range 10 16384 resident`), as the descent is not
prefetched. A flat directory that a burst searches in step is the next thing to try.

A table that is appended to and seldom read, such as the statements example's, leaves and stays out. Its writes had gone straight into a tree. Now they wait in a list
for their slot, and only those that a scan may meet are sorted.

| `range 2 16384 appended`, in turns | write | all |
| --- | --- | --- |
| into a tree at once | 1,203; 1,172; 1,223 | 1,529; 1,507; 1,556 |
| **into a list** | **593; 583; 612** | **948; 940; 970** |

That has no scans. A scan reads its slot's list, of at most 8,192 entries, and a list that is scanned 32 times is sorted.

## Images

LZ4 was half of an image's CPU. So a block is stored plain unless that saves a third, and while it does not, one block in 32 tries. That gains nothing for Tallyway's
generated tables, whose equal balances do compress, and it was not timed on any other.
