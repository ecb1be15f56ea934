# A large parent or repeated texts took many times the memory of a load

**Who found it.** An independent test of the engine's bounds, by a model.

**How it showed.** An export of 640 MB took 1,660 MiB to load if it had one parent
(`large_parent_overruns_memory_at_load`), and 1,380 MiB from Parquet if its texts repeated
(`repeated_text_in_parquet_overruns_memory_at_load`).

**The cause.** Each range of slots was sorted in memory. A parent is one slot, and the number of ranges came from the
file's size after dictionary encoding. Building an index shared that code. A batch of 4,096 Parquet rows could also take
256 MiB.

**The fix.** A range that turns out too large is sorted in runs on disk, which are merged. A better guess at the size
would have cured neither skew nor gzip. Parquet is read 256 rows at a time, or 8 with lists.

**What it costs.** Such a range is written to the temporary folder once more, and one thread sorts it. A thread still
holds one whole page of each Parquet column, whose size the file's writer chose.

**The test.** `one_large_parent_and_repeated_texts_load_in_the_memory_of_one_core` and
`rows_come_in_order_however_skewed_and_through_any_number_of_merges`.
