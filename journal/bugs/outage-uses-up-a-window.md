# An outage used up an id's window, so a retry paid twice

**Found by** an independent test of the scheduler, by a model.

**How it showed.** With a window of 20 s, a shard was down for 30 s. The retry, 1 s after the outage, was applied again.

**The cause.** Ledger time could run a minute past the last finished epoch. That was meant for an idle ledger.

**The fix.** The clock [stops on any sign of an outage](../stopping-ledger-time.md).

**The cost.** Rows live longer while epochs take over a second each.

**Tests.** `an_outage_uses_up_no_lifetime_whether_or_not_events_wait_in_it`.
