# One damaged file in a backup blocked a takeover

**Who found it.** An independent test of the fixes to backups, by a model. Its scripts are `fence_seals_an_unreadable_end` and `damaged_last_checkpoint_has_no_fallback`, also with `rows`. The last two causes were found by reading.

**How it showed.** After one flipped bit, no restore of the latest moment succeeded.

**The cause.** The fence trusted the noted end without reading the chunks before it. A moment that was itself a checkpoint had no way back to an earlier one. The ledger's documents were stored once. A follower took any file that was listed for whole.

**The fix.** The fence reads the log after the newest checkpoint, and ends before any damage, which needs `--accept-data-loss`. A restore and an export fall back from a damaged last checkpoint. Each bundle of documents has a spare. A follower reads the newest checkpoint's files back, and copies damaged ones again. (`backup/src/fence.rs`, `backup/src/follow/mending.rs`)

**What it costs.** The fence reads some seconds of the log twice. A follower reads up to about 16 MiB a minute from the backup.

**The test.** Those of `tools/cli/tests/backup/repairs.rs`.
