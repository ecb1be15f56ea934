# A timer that was set during a `deploy` could stop the ledger for good

**Found by** reading the code. Version 2 adds a required input to a stream with timers. None is pending while the command compares
them, but version 1 sets one before the switch. The replicas find it and exit, at every start.

**The cause.** That last comparison expects a build that reads the timer to be started. A SQL ledger stores its text, so there is none.

**The fix.** If the running version uses a stream's timers, the next must keep that stream's inputs with their types and defaults,
give new inputs a default, and add no `ASSERT`. Tables had such rules already. A new body could still take a timer's event over a
limit, so a SQL ledger's nodes no longer make that last comparison.

**What it costs.** Some harmless changes are refused, such as a wider type or a weaker `ASSERT`. A timer that is set during the
switch, and then passes a limit, is rejected when it fires.

**Tests.** `a_version_must_read_every_timer_that_the_last_could_set`. `a_timer_beyond_a_new_versions_limits_refuses_a_deploy_but_stops_no_switch` [(since replaced)](deploy-loses-a-late-timer.md) set
a timer between the command's comparison and its approval, and failed if the nodes compared again.
