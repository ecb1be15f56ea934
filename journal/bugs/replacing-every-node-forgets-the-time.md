# Replacing every node forgot the time

While the log servers' clocks were a day ahead, the nodes held timers back. A `layout apply` that replaced them all left no node with a count, so
the new ones believed the clocks, and fired a day's timers early.

`layout apply` now refuses a change that keeps no running node, while any of them has the alert `time_held_back` or `timers_held`. A healthy ledger has neither.
Handing the count over was the other option. It needs a time for the handover itself, which no clock can then be trusted to give.

A leap in the second between that check and the switch is not seen. The test is `the_last_node_that_knows_the_time_is_not_replaced_while_the_clocks_are_wrong`.
