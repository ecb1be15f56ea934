# A table with rising keys kept one more file open with each checkpoint

**Who found it.** An independent test of SQL applications, by a model.

**How it showed.** A numbered journal, or the README's example at one transfer a checkpoint, reached the limit on open
files. Every checkpoint then failed, and a restart opened the same files again.

**The cause.** RocksDB puts an ingested file that overlaps no other into the last level. That is one sorted run however many files it
has, so universal compaction never began.

**The fix.** A small file of changes ends with the deletion of a key beyond every row's, so it overlaps the one before and begins a run.
A table that already has far more files than its runs and size explain is merged in the background. [The options](../open-files-and-room.md).

**Its cost.** Such a table is now compacted like any other. One key for each file.

**The tests.** `a_table_with_rising_keys_keeps_few_files`, and `tables_with_more_files_than_the_limit_open_and_are_merged`.
