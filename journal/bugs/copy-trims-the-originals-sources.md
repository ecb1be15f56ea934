# A copy trimmed its original's sources

**Found by** an independent test of the operator's tools.

**How it showed.** A trial copy with results topics of its own ran 100 payments while the original was down, and deleted them from their common source.

**The cause.** A ledger that was loaded from an export, or continued a store, always inherited the trimming. That assumed that it had claimed the original's results topics.

**The fix.** One rule serves exports, stores and backups: the original has ended or is fenced, or the new ledger has claimed one of its results topics. An export of a ledger that runs names its topics for that.

**What it costs.** An export of an earlier release names none, so it passes the trimming on as before.

**Test.** `a_copy_beside_its_original_trims_no_source_and_keeps_its_first_start`.
