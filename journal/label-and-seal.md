# Telling that a label is older than its tables

**The problem.** A node's label and its RocksDB are replaced apart. A sequence number in the label showed an old RocksDB, but
nothing showed an old label, and [one emptied a table](bugs/old-label-empties-a-table.md). The label also is the only record
that RocksDB holds rows of no checkpoint, or is halfway through a restore from nothing. The previous release must be able
to run on the same folder, both ways, and no crash may look like an old label.

| option | more ingestions | why not |
| --- | --- | --- |
| Record in RocksDB only which tables it lacks. | one when a table leaves | It misses flushed rows, a restore from nothing, and other row files. |
| Give each label a serial number, and copy that to RocksDB. | two for each checkpoint | The previous release drops the number, and a label of an earlier RocksDB in the same folder can have a fitting one. |
| Refuse a RocksDB whose sequence number is far ahead. | none | Folds and a crash before a label move it too. |
| **Write what each admitted label claims into the row that every checkpoint ingests anyway.** | one when a table leaves, two around a flush | chosen |

None of the others was built. A claim is the epoch, a digest of the row files, the lacking tables, and whether there are
unconfirmed rows. A label passes if it claims no more than one in the row. So the labels that the previous release writes
without touching the row pass, as they only give things up, and at its next checkpoint it empties the row, which admits all.

**A wrong guess.** At first a label of an older checkpoint seemed harmless, as the restore sets every changed row again. But
the index forgets row files that such a label still names. Only the label just before the current one passes, since a crash can leave that.

**What remains.** A folder that the previous release has already run with an old label cannot be told from a sound one.
