# An earlier leader's records came back, and were passed over

**How it showed.** It was first only reasoned, and is now staged on a real broker. A leader's last record is lost before the ledger reads it, and the next leader's record at that offset runs.
Then that one is lost too, and the first is back. On an unsynced source, the node said that a tail was lost, and read on after the record. On a synced one, the saved landmarks already held the partition.

**The cause.** A position knew only its last leader epoch, so everything of an earlier epoch counted as read.

**The fix.** A position [carries a trail](restored-kafka-skipped-new-events.md) of its last seven leader epochs. If one of them now reaches further than it did when it was read, the partition is held with `source_restored`.
The records are not simply run. Their producers may have sent them again, as they were told that they may, and nothing in the log tells them from new events after a restore.

**What it costs.** The way out is `topics replace`. The hold also comes if the records that are back had all been read once, and if an unsynced source loses everything that seven leaders wrote.

**The test.** `an_earlier_leaders_records_that_resurface_hold_their_partition`.
