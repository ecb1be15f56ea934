# Rows expired while a full order log stalled the ledger

**Who found it.** An independent test of the core, by a model, with the script `full_log_lets_rows_expire_in_a_stall`.

**How it showed.** A row with a lifetime of 80 s was gone after a stall of 95 s, though a stall is to add at most a
minute of ledger time.

**The cause.** While the log is full, lane 0 takes a checkpoint each second. Each finished epoch let the time go a
minute further.

**The fix.** A finished epoch lifts that bound only while the lane takes events.

**Its cost.** None.

**The test.** `a_stall_adds_a_minute_at_most_though_epochs_go_on_finishing`.
