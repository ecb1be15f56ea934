# A backup held an epoch beyond its ledger's end, so a move repeated outputs

**Found by** an independent test of the operator's tools.

**How it showed.** The log servers paused while a ledger ended and a timer fell due. The fence waited 30 s longer, and the successor emitted all 200 kept payouts again.

**The cause.** The lanes logged an empty epoch after the end. It needs no receipt, so the follower copied it. The note that all was published named the epoch before, and was compared exactly.

**The fix.** The follower makes no epoch of batches in a configuration that has ended. For existing backups, the note counts for any later epoch, and the fence waits only for the checkpoint at the end.

**What it costs.** One more read when a follower starts.

**Test.** `a_batch_beyond_the_ledgers_end_makes_no_epoch`.
