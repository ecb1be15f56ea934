# A reader of a feed in Kafka took a node past its memory

**Found by** an independent test of the limits, by a model.

**How it showed.** A sink caught up on rows that compress well, and a node with `memory_mib = 512` peaked at 680 to 745 MiB.

**Cause.** Each page fetched 1 MiB of compressed batches, expanded all of them, and kept the first MiB.

**Fix.** A page ends with the batch that brings it to its size.

**Cost.** None.

**Test.** `a_page_expands_only_the_batches_that_it_needs`.
