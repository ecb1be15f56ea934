# `backup lost-events` listed batches that never ran

**Who found it.** An independent test of backups, by a model. Its script was `lost_events_lists_a_refused_batch`.

**How it showed.** The list had a batch that native topics had refused. Its producer sends such events again, so an operator who
resent the list ran them twice.

**The cause.** The order log holds every batch that was judged, and not its verdict. The command listed them all, and guessed at
repeats from the backup's last five minutes.

**The fix.** It reads the producers' tables from the backup's last checkpoint, and judges each later batch by those tables, as the nodes did.
It lists those that were taken, with their offsets. That needs no rows, and no replay of the application.

**Its cost.** The command needs a whole checkpoint's files of topics, and goes back to an earlier one as a restore does. `retry` is
now always `false`. The rule that bounds a lane's time moved from the engine to the protocol, unchanged.

**The test.** `the_lost_events_of_native_topics_are_those_that_the_ledger_took`. It was seen to fail without the fix.
