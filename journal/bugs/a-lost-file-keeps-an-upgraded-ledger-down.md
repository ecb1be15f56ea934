# One lost file kept a ledger of 0.2.0 from starting

**Who found it.** An independent test of the fixes, by a model. Its script is `lost_index_is_not_put_back_at_a_start`.

**How it showed.** A node refused to start without a part's index, or a file of rows that its own disk had. No release
had this bug.

**The cause.** The check of keys' widths reads the store at each start of such a ledger, before anything is repaired.

**The fix.** At a start, that check passes over lost files.

**What it costs.** A build with another width is not noticed at such a start.

**The test.** Only that script.
