# A restarted node never rejoined under a load with idempotency keys

**How it showed.** With checkpoints every 500 ms, the default window and an S3 that answers in 20 ms, a restarted replica was not ready after a minute and ten restores.
It joined 13 s after the load had ended.

**The cause.** A node restored its tables, and then read its lanes' keys, which lie in every checkpoint of the window. That took longer than a checkpoint's interval, so its peers had
dropped the payloads that its replay needed. It state-synced, and read all the keys again.

**The fix.** Tables and keys are now restored in rounds. After a slow read of keys, the node brings its tables to the newest checkpoint, and reads only the keys that were added since.
It starts once a round is short, or no shorter than the one before. A file that was collected meanwhile no longer discards what has been read, since the newer checkpoint does not need it.
The counts in the manifest still decide whether the keys are complete. In the same trial the node was now ready after 4.3 s.

**What it costs.** A start that has many keys makes a few more requests to the checkpoint store. Every state sync still reads the window's keys once, and so does a round in which the store fails.

**The test.** `a_replica_starts_from_the_checkpoint_that_is_newest_once_it_has_read_the_keys` and `keys_that_were_read_for_an_earlier_checkpoint_are_not_read_again`.

**The attack.** The node was ready after 4 s in the first trial's set-up, and a node that was killed amid 30,000 seals came back. Errors of the store and collected files were only reasoned through: they cost a round, and the counts still expose any gap.
