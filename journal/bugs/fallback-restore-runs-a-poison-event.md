# A restore that fell back ran a rejected poison event

**Who found it.** An independent test of backups, by a model. Its script is `fallback_restore_meets_a_rejected_poison_event`.

**How it showed.** The latest moment was a checkpoint with a lost file. The restore went back to the one before, ran an event that an operator had rejected since, and aborted.

**The cause.** The replay took the checkpoint's copy of the ledger's documents, which a verdict does not renew.

**The fix.** Any replay takes the documents that the log's chunk names. (`backup/src/moments.rs`)

**What it costs.** Nothing on an event's path.

**The test.** `a_backup_ends_before_an_event_that_hangs_and_then_replays_its_verdict`.
