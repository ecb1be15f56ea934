# One log server's restart on slow disks made the ledger wait for a dead node

**How it showed.** One node of two was dead, and the log servers' fsyncs took a second. A lane's leader was restarted. The ledger stood still until that node ran again, long after the disks had recovered, though no majority was ever lost.

**The cause.** An election takes several fsyncs in a row. After five seconds without a leader, the group was founded again. That begins a timeline, and a new timeline now [waits for every replica](dead-witness-allows-two-histories.md).

**The fix.** If some voter's log is as new as those of a majority of live ids, Raft needs no help, and the group gets a minute. (`order-log/src/server/resume.rs`)

**What it costs.** If two live voters are cut off from each other while the third restarts, the founding that joins them comes after a minute, and not after five seconds. That was reasoned. It is also why the limit stays.
So elections that fail for a whole minute still begin a timeline, and an alert then names the node to start or to give up.

**The test.** `an_election_on_slow_disks_begins_no_timeline`, which failed without the fix.

**The attack.** It was only by reading. A group that lacks a majority of live ids is still founded at once. The log's own tests of restarts and of seeded faults heal their cuts before they expect such a group to go on, so none should wait the minute.
