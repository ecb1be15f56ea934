# A backlog of wide rows filled the sink's memory

**Found by** an independent test of the connectors, by a model.

**How it showed.** After an outage, 1,000 MiB of rows took 2,446 MiB.

**Cause.** A commit was bounded by its number of changes, and not by their size.

**Fix.** The sink gives up reading a commit at 128 MiB, and takes fewer epochs. It reads at most 64 pages at once.

**Cost.** Up to 128 MiB are read twice when rows get wider. One epoch is never split, so it can still be larger.

**Test.** The tests of `room.rs`.
