# A ledger answered after its lease had lapsed

**Who found it.** An independent test of backups, by a model. The script is `lapsed_lease_still_answers.py`.

**How it showed.** The follower and two log servers stalled while an event waited. After a leased failover they returned, and the old ledger spent money that the new one had spent.

**The cause.** The lease was checked when a batch was handed to the order log's client, which then offers it for ever.

**The fix.** The driver checks the lease as each answer, acknowledgement, result or checkpoint leaves the replica, and holds those until a renewal. Meanwhile it gives the replica nothing more of the order log. (`runtime/src/driver/lease_gate.rs`) The lease's clock now also counts a machine's sleep, and a forward leap of its wall clock. (`runtime/src/backup/stopwatch.rs`)

**What it costs.** One uncontended lock for each batch of answers, and two readings of clocks under a lease. A leased node replays the log only after its first renewal, about 2 s after its start. A node that no follower can reach no longer answers through its siblings.

**The test.** `an_event_that_is_ordered_after_the_lapse_is_answered_only_after_a_renewal`, and `a_pause_counts_if_either_clock_shows_it_and_no_clock_takes_time_back`.
