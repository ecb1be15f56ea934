# Many tables used up the open files

**Who found it.** An independent test of the limits, by a model.

**How it showed.** With 120 tables and a hard limit of 1,024 files, both replicas accepted no connection and stored no checkpoint.

**The cause.** Each table was allowed at least 32 sorted runs whatever the limit was, and RocksDB kept every file open. Every table
that appended could also hold row files beyond their share.

**The fix.** Sorted files and row files each get a quarter of the limit. Unless all are sure to fit, RocksDB closes the least recently used.
A table begins to append only if there is room for its files.

**Its cost.** None under an ample limit. Under a low one, a missing sorted file can be noticed only when it is read, and then counts as corruption.

**The test.** `many_tables_stay_within_the_limit`.
