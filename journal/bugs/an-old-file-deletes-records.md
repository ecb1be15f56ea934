# One outdated file deleted the records of native topics

**Who found it.** An independent test of deploys, by a model, with the script `one_old_file_deletes_topic_records`.

**How it showed.** The retention was a year, and one replica was started with an outdated file that had 5 s. All older
events and results were deleted on every replica.

**The cause.** The node took the setting from its own file, and put its cut into the shard's checkpoint.

**The fix.** [The ledger records its settings](../ledger-settings.md), and nodes follow that record. The retention is
read from the store before each cut.

**Its cost.** A shorter retention takes `settings apply --accept-data-loss`.

**The test.** `records_outlast_an_outdated_file_and_a_restore_and_go_only_on_command`.
