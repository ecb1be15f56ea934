# A bit that flipped during a merge was saved

**Who found it.** Reading, when [row sums](../row-sums.md) were added. No run showed it.

**How it showed.** It would be a wrong row under a right checksum, in the only layer that is left of its inputs.

**The cause.** Replicas compare their deltas, but one of them merges alone.

**The fix.** A merge decodes each block twice, and compares the hash of the first with the buffer once its rows are
used. It sorts each batch twice, sums the rows of the first pass, and writes those of the second. The layer gets its
index only if its finished blocks, decoded again, have that sum. Reading the inputs a second time would have been
simpler. But afterwards, it leaves files without an index for so long that a collector takes them, and side by side it
doubles the reader's memory and requests.

**Its cost.** A merge decodes and sorts twice and hashes each row twice, at low priority. That was not timed. It makes
no more requests. A flip in a lone replica's own rows is still saved.

**The test.** `a_merge_in_which_a_bit_flips_does_not_count`.
