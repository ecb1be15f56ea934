# Another writer's records gave an empty page, though records followed

**Found by** an independent test of outputs, by a model. The script was `http_reader_skips_after_a_power_cut` with `page`. The open transaction was found by reading the code.

**How it showed.** After 2 MB from another writer, a page was empty, which is documented to mean that the topic has nothing more.

**The cause.** A page was one fetch of 1 MiB, less the records of others. A fetch also stops at another writer's open transaction.

**The fix.** A read goes on until it finds a record of the ledger, or the end. At an open transaction it answers 503.

**What it costs.** A read can fetch up to 64 MiB, 1 MiB at a time, and take 3 s longer. Only topics with other writers pay that.

**What is left.** A longer run still gives an empty page, whose `next_offset` has advanced (`foreign_flood_gives_an_empty_page`). A 503 carries no offset, so with one no reader would get past such a run.

**The test.** `a_reader_passes_over_foreign_records`.
