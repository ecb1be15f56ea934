# One fast clock of two kept a restarted node from ever being ready

**Who found it.** The full check, by a test that 0.2.0 passed.

**How it showed.** One log server was down, and another's clock was a day ahead. A node of an application with timers
was restarted, and ordered no more events.

**The cause.** The fix for a slow clock of two held events whenever two clocks disagreed at a start. From their readings
alone, one that is ahead cannot be told from the other being behind.

**The fix.** The node notes in its folder when its machine booted, by the log servers' time, together with the boot's
id. The next process counts on from that by the machine's uptime, and follows the earlier clock if the two agree. It
never follows the later one for this reason, so a leap of the uptime fires no timer early. The node's wall clock would
be no witness, as it may be the slow server's.

**What it costs.** A node with timers reads its uptime once more each time that it looks at the time, and writes 50
bytes at a start or when the clocks are set. After a reboot, those two faults still hold its events.

**The test.** `one_machines_wrong_clock_fires_no_timer_early_even_with_a_log_server_down`, which failed without the fix,
and `a_restarted_node_follows_the_earlier_of_two_clocks_only_if_that_has_kept_the_time`.
