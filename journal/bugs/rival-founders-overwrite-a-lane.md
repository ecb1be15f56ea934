# A rival founder overwrote a new lane

**Who found it.** An independent test of the order log, by a model, with the script
`rival_founders_overwrite_a_new_lane`.

**How it showed.** A delayed `layout apply` and its repeat each had a server found the new lane, and both founders were
paused before their elections. The one that woke last had the higher term and an empty log. It won the shared voter,
which overwrote answered batches.

**The cause.** Raft's rule for votes compares logs of one group. Its messages did not say which founding they belonged
to.

**The fix.** Every Raft message names its creation. An id is tied to the first creation that it founds or takes entries
from, and refuses all others. A founder that has no records sets its copy aside once it sees a leader of another
creation. Asking the arbiter was rejected, since a founder that won there and then died would block the lane.

**What it costs.** The log servers' protocol is now version 7, and each Raft message has up to 10 more bytes.

**The test.** `a_rival_founder_that_wakes_late_overwrites_nothing_and_joins`. It depends on the moments of two pauses,
and failed in one of two runs before the fix.
