# One bad block in a spill file dropped rows from a checkpoint

**How it showed.** While a large delta waited out an outage of the checkpoint store, 4 KiB of one node's spill file were zeroed. The checkpoint then lacked
620 to 838 of 9,000 acknowledged rows. Nothing was logged, and the healthy sibling agreed with it.

**The cause.** Spill files are mapped, and had no checksums. The delta's digest was taken before it was spilled, and `rows_in` took a bad row for the end of its
piece. Spilled rows, write logs, results, replies and payloads were as unguarded, and so were the temporary files of `--from`.

**The fix.** The checksum of each 4 KiB stays in memory. Every reader of bytes that may be spilled checks them (`protocol/src/spilled.rs`), and one that takes long checks
again before its output counts. Damage stops the node, whose restart recomputes the bytes. `rows_in` panics at anything but rows. A load compares each temporary file with a
hash of what it wrote. The mesh's own spill already had digests.

**What it costs.** Memory of 0.2% of what is spilled, and hashing it a few more times. That was not measured. A ledger that spills nothing pays one atomic load for each check.
A disk that returns bad bytes to the reader and good ones to the checks on both sides of it would still go unnoticed.

**The test.** The unit tests of `runtime/src/spill.rs`, such as `a_damaged_delta_is_never_read`, and `damaged_rows_are_not_loaded` in `tables/src/spill.rs`.

**The attack.** With the comparison of checksums switched off, all five tests fail. Reading the code found no way past the checks.
