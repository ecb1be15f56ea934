# A slow backup store stopped the ledger's garbage collection

**Who found it.** An independent test of backups, by a model. Its script is `slow_backup_store_stops_garbage_collection`.

**How it showed.** The backup's store was slow and then down, and the ledger kept every checkpoint.

**The cause.** The follower renewed its pin while an upload waited for the backup's store without a limit.

**The fix.** Such an upload gives up after 10 s, which drops the pin. (`backup/src/follow/mod.rs`)

**What it costs.** The follower begins that checkpoint's copy again after such an outage.

**The test.** `a_follower_that_cannot_write_to_its_backup_keeps_no_checkpoint_from_being_collected`.
