# An embedded order log that had lost its end started in silence

**How it showed.** With the last block of the log zeroed, its last 200 bytes cut, or its newest segment deleted, the ledger started without a warning. 18 of 77, or all 60, of
the acknowledged transfers were undone, even after a clean stop.

**The cause.** Only the log itself said how far it had been synced, in headers that went with its end. What was left looked like a torn write, or like a log that was never longer.

**The fix.** After each sync, and before any result, the log's end offset goes into `order-log.end`, beside the log's folder. A log that is shorter is refused and left as it is. The
message names the file to delete in order to give those events up. A folder without the file, as an older one is, starts and gets one.

**What it costs.** One write of 16 bytes for each sync, which was not measured. The file is synced only at a clean stop. After a power cut it may be up to the kernel's writeback
interval old, so a log that also loses synced batches within that stretch still goes unnoticed.

**The test.** `a_log_that_has_lost_its_end_or_its_newest_segment_is_refused`, in the suite `embedded_order_log`.

**The attack.** With the comparison switched off, the test fails. Six real power cuts raised no false alarm, nor did a folder made before this change.
