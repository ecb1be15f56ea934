# One wrong clock deleted every record of the native topics

**Who found it.** An independent test of the core under faults, by a model, with the script
`one_wrong_clock_deletes_all_records`.

**How it showed.** A machine with a node and a log server had its clock 30 days ahead, and was cut off for 13 s.
Afterwards all records were deleted, though they were a minute old and unread.

**The cause.** A node that heard one log server took its own clock as the second opinion, and dated a batch by it. The
calendar never goes back, and the retention went by it alone.

**The fix.** Only a quorum of log servers gives the time. Without one, a node counts on from the last quorum's time, or
lets events wait. Records must also be old [by the ledger's running time](../running-time.md).

**Its cost.** A node that starts while it hears no quorum orders no events.

**The test.** `one_log_server_dates_no_batch_and_the_replica_is_told_to_wait` and
`a_leap_of_the_calendar_deletes_no_record_and_keeps_none_for_ever`.
