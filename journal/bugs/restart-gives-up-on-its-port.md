# A restarted node gave up on its port while its predecessor was still exiting

**The cause.** The kernel frees a killed process's memory before it closes its sockets. The new process waited only 5 s for that.

**The fix.** It waits 60 s, and logs at once what it is waiting for. A dying process's port still accepts connections, so it looks like that of any silent program.

**What it costs.** A port that another program holds is refused only after that minute.

**What remains.** `serve` locks its folder first, and waits 2 s for that. `local up` waits 10 s for a port. Start those once the old process is gone.

**Test.** `a_port_is_taken_over_from_a_process_that_is_slow_to_exit`.
