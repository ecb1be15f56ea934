# One lost file hid a fence from the old region

**Who found it.** An independent test of failovers, by a model. It has no script of its own.

**How it showed.** After `fence-begun.json` was deleted from a fenced backup, the old ledger started and ran on.

**The cause.** A node without a lease read only that file, and not `fence.json`.

**The fix.** It lists the backup's top folder, and either file counts. If the listing fails, it reads both, since a node may lack the right to list.

**Its cost.** Each look is a listing in place of a read, so there are as many requests as before. S3 charges more for a listing. A node that may not list makes three requests.

**The test.** `either_file_of_a_fence_stops_a_ledger_that_returns`, which was seen to fail. The reads after a failed listing have no test of their own.
