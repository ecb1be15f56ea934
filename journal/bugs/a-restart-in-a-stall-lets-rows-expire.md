# A restart during a stall let rows expire

**Who found it.** An independent test of the core, by a model. Its script is `restart_in_a_full_log_lets_rows_expire`.

**How it showed.** A row with a lifetime of 75 s was gone after a full order log had stalled the ledger for 90 s, with a
restart in between.

**The cause.** A stall may add a minute to the ledger's time. The checkpoint had that minute already, and the new
replica granted another.

**The fix.** A stall adds no more than the time for which that replica has seen its lane take events.

**What it costs.** Two more comparisons for each step of a lane's clock.

**The test.** `a_restart_in_a_stall_adds_no_second_minute`. It was not run without the fix.
