# Ordered tables, and pages that no executor sees

## The problem

A ledger could not list an account's entries. Keys were postcard, whose varints do not sort (256 is `80 02`, and 129 is `81 01`), generations are hash maps, and a read named its keys.
A history that was built by hand took a busy account from 2,435 events/s to 124.

## Keys

| option | for | against |
| --- | --- | --- |
| a second serde format, ours or a crate's | one pass | It cannot write a prefix, since a key's type cannot be built from some of its columns. The parent's slot would need postcard as well. |
| **recode postcard column by column** | The check that a key reads back stays as it is. The parent's postcard bytes give the slot, so entries live with their account. A prefix is the first columns of the same. | a second pass, and an allocation |

The slot follows from the key's bytes and from no code of the application, so no shard checks it again, as it must under `placed_by`.
Numbers are a length and then big-endian digits, so small ids stay small. Types with two serde forms, such as `Ipv4Addr`, are refused: nothing says how a prefix's text becomes their bytes.

## Where a page runs

Only the last of these was built. The others lost on reasoning, and have no numbers.

| option | why not |
| --- | --- |
| as a transaction on an executor | Every write to an ordered table would have to declare its parent, so that the page joins its group. A page of the hot merchant would then put a disk read into the serial step. |
| outside the log, after an empty read as a barrier | Only one replica would scan, which is cheaper. But no receipt would cover the page and no sibling compare it, so it needs its own rules for builds, verdicts and resizes. |
| **in the log, answered by the owner before the epoch's transactions** | |

A page at the start of its epoch is still linearizable. No result of epoch *e* exists before every lane's batch of *e*, and one of those holds the scan.

## The same bytes everywhere

Replicas' RocksDBs hold different checkpoints. Between the last return of *e* − 1 and the first of *e*, the owner pins its generations for all the epoch's scans. Frozen ones are shared.
Of the one that still changes, it copies once what any page can reach. A page reaches no further than that generation's own live rows would fill it.
A fetch thread merges those over RocksDB, drops what has expired by the epoch's time, and only then applies the limits. Later epochs run meanwhile. Two things must wait:

- **A later checkpoint.** The scan's epoch is not done before its pages, and a part is saved only after its epoch.
- **A flush,** which would put later writes into RocksDB.

**A wrong guess.** At first (`db1754ab`) each scan copied its own writes, and further scans waited once the copies filled a budget. The deletes before a page's first row are unbounded, and cannot end the page, as they differ between replicas.
With a tiny budget, `simulate 24 --pages --expiry --reconfigure` ran hundreds of scans one at a time, and an epoch took over 30 s. A queue's deletes would have done the same to the real budget. With one copy for all, nothing waits.

A generation keeps its written keys of ordered tables in two B-trees, one for rows and one for deletes. Such a table is never resident, and keeps about 10 sorted runs where a table of inserts keeps up to 1,024, since a scan seeks in each.

## What was checked

- The engine's simulator caught each of five planted bugs. Four took fewer than five seeds, and the flush that overtakes a scan took 590.
- A local cluster started from 8 million entries that DuckDB wrote: 547 MB on each node's disk, with 512 MiB of memory. For 110 s, 461,000 transfers each added two entries, a third of them on one account.
  A node was killed, another paused, and one shard became two. All 56,684 pages had unbroken running balances, and each page of newest entries had the last one that was acknowledged. DuckDB found that every account in an export equals the sum of its entries.
- That was a build with little optimization, on four shared cores, so it gives no rate. Pages under a full load, and the cost of an ordered write, are not measured.

[scopes](scopes.md) goes on with scans and appends in transactions.
