# An export that could not write never ended

**How it showed.** The export of a stopped ledger could not write its scratch files, and was still trying after 150 s.

**The cause.** The replay runs nodes, and a node waits out a full disk or a failing checkpoint store for ever. The replay's own limit left out restoring, which may
take any time, and the wait for the last checkpoint.

**The fix.** A replaying node passes on an error of its state store instead of reopening it. Any other step that is retried, in restoring or checkpointing, is noted once
it has failed for a minute, and the replay then fails with that step's error.

**What it costs.** A replay no longer outlasts an outage of a minute in a store that is a folder. Run it again.

**The test.** `an_export_that_cannot_write_its_scratch_files_fails` and `an_export_that_cannot_write_its_checkpoint_fails`. Both failed without the fix.

**The attack.** A node's other requests to the store were still repeated for ever while it started. So an export by another build than the nodes' never ended on a store that it could only read,
as it first notes that build. Those requests now count as steps too. `an_export_that_cannot_note_its_build_fails` failed without that.
