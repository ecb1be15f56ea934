# A log server ended with no message

**Who found it.** It happened twice in our own tests, and [was not explained](../runs/unexplained-failures.md). An
independent test of the order log, by a model, then saw a paused log server die of SIGHUP. No script showed it.

**How it showed.** The process was gone, and its log just stopped. One of the two was paused at that moment.

**The cause.** SIGHUP had its default effect. The kernel sends it to a process group that becomes orphaned while a
member is stopped, as when a test's shell exits during a pause, and a closing terminal does too. Errors and panics all
leave a message. The exit statuses of the two old cases were not kept, so for them this cause only fits.

**The fix.** `node` and `log-server` log SIGHUP, and run on.

**What it costs.** Closing the terminal no longer ends those two commands.

**The test.** `log_servers_and_nodes_outlive_a_hang_up`.
