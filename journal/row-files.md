# Row files: a table that mostly gets new rows writes each once

**Problem.** A new row was sorted, built into a sorted file, put into two filters and the cache, compressed, and after 1,024 checkpoints merged.
A look-up of an old row asked every sorted run.

**The choice.** Such a table's changes are appended to files as they come. RocksDB holds an index of five bytes a row, with about twenty entries to a merge operand.
[The state store's README](../crates/state/README.md#row-files) describes it.
