# A page of an index lacked a row

## The problem

The gateway scanned an index's entries, read their rows, and scanned again. A row that gained the value after the first scan, and lost it before the second, was missing from a page that claimed a point between them.
The independent check counted such pages. A value that changed under four tries got 503.

## Options

Only the last was built. The others lost on reasoning, and have no numbers.

| option | why not |
| --- | --- |
| Scan, and read the keys that an earlier scan named, both at the start of one epoch | It is exact, but never finishes for a value that gains a row in every epoch. |
| The owner of the entries asks the owners of the rows | Each of those must hold its epoch's start until it knows whether it is asked. That is a second kind of round. |
| Entries that copy their rows | Every write of a row would write every index, and stored indexes would need a migration. |
| **A read with the scopes that an event would declare** | Chosen. The planner, rounds and scouts serve it as they are, and it takes one trip through the log in place of three. |

We call that read a *search*. Its price is that of any scope: its epoch forwards no rows, and the table's writers in that epoch share a thread.
They already do unless they promise to leave the index alone. A unique value still tries a scan and a plain read first, since any row that has the value proves the answer, and it costs the writers nothing.

Searches have their own section of the batch, so the scans of indexes in older logs replay as scans.

**A wrong guess.** We designed a shrinking window on a search's misses, for fear of a thousand huge rows. A row has 64 KiB at most, so a search fetches no more than an event may.

## What was checked

`added_indexes` has three writers whose every event moves a value from one row to another. Each page must have exactly the rows of its point, at the first try.
The simulator's clients now search under all faults, and the independent judge no longer excuses a missing row.

Of the first 240 runs of `simulate --indexes`, seed 151 stalled. A batch counted a search as no keys, so it took hundreds of repeated ones, and their rounds made an epoch last over 30 s. A search now counts as the entries and rows that it may fetch.
