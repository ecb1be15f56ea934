# A timer that was set during a `deploy` was rejected when it fired

**Found by** reading the journal; it was left by [an earlier fix](sql-timer-set-during-a-deploy.md).

**How it showed.** The old version set a timer after the command's comparison, and the new body took its event over the limit on keys. The
deploy succeeded, and the timer was lost.

**The cause.** The nodes' own comparison came after the switch, when all that they could do was to stop. So it had been removed for SQL.

**The fix.** Shard 0 tries the timers that have changed since, before the switch's checkpoint has its manifest. That is where indexes are
built, and a failure has the same effect: the old version runs on.

**The cost.** A deploy with timers holds events for a few more requests to the store. It needs format 9.

**Tests.** `a_timer_beyond_a_new_versions_limits_refuses_a_deploy_however_late_it_is_set`, which replaces the test that expected the switch.
