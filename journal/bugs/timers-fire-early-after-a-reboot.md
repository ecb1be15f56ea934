# Timers fired early after a reboot or a restore with a fast clock

**Found by** an independent test of clocks. A review of the losses that this journal calls impossible found the cure.

**How it showed.** An embedded ledger's machine rebooted with its clock two days ahead, and tomorrow's timer fired at once. A restored ledger, or a node without its note of the time, believed a clock that was a year ahead.

**The cause.** [The proof](../one-rule-for-clocks.md#what-cannot-be-told-apart) that an outage looks like a fast clock leaves out two witnesses: the kernel knows whether a time service has set its clock, and a checkpoint has a date.

**The fix.** A gap of over 5 minutes holds timers. Up to 4 days, a node lifts that once its own synchronised clock agrees with its count. Asking the node's kernel, and not the log servers', needs no new message. A node without a note measures the gap from its checkpoint's date. That date never sets the count, as it may itself lie in the future. An application without timers is not affected.

**What it costs.** Machines without NTP need `clocks confirm` after such a gap. So does any restore of a moment that is over 4 days old.

**What is left.** A wrong time server, an error of under 5 minutes, and a first start. `now()` is wrong even while timers are held.

**Test.** New rows of `each_fault_has_its_outcome`, and `a_node_that_has_no_note_of_the_time_goes_by_its_checkpoint_and_fires_no_timer_early`.
