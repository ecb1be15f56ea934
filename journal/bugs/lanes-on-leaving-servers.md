# Lanes were added on log servers that were being removed

**How it showed.** `order-log apply` and `layout apply` ran at once, and both succeeded. Up to 10 of 16 lanes were only on the
servers that the runbook wipes next. Two runs of `order-log apply` could undo each other in the same way.

**The cause.** One command chose the lanes to move once, and the other read the servers once. Neither looked again.

**The fix.** Each revision of the record of the log servers is a conditional create. `order-log apply` records that it has begun,
and no lane is added until some `order-log apply` has recorded its success. Both commands look for a later revision just before
they create or reassign a lane, and at their end, and both check every lane before they return. A `layout apply` that slept
through a whole change moves its own lanes. There is no lock for `layout apply` to hold: if it died with one, it would block the
replacement of a dead server.

**What it costs.** After an interrupted `order-log apply`, adding lanes is refused until that command is repeated, with any list.
Nodes and log servers make one more read of the store every 2 s, and each change leaves two small objects in `configurations/`. An
earlier release must not run `order-log apply` once this one has, as its record would be taken for an old one. The log servers do
not check the revision, so a command that is paused between its look and its request can still send that request, unless the look
itself took over 2 s. A store that is always that slow moves no lane. A command that was overtaken lets its last request land for
5 s: `layout apply` moves the lane, and `order-log apply` fails and asks for one more run. That window was only reasoned about.

**The test.** `no_lane_is_added_until_an_interrupted_change_of_the_servers_is_finished`,
`a_command_that_sleeps_through_a_change_of_the_servers_leaves_no_lane_on_the_old_ones` and
`a_change_of_the_servers_stops_once_a_later_one_has_begun`.

**The attack.** An independent review followed a command that is paused between its fence and its request. That one request can still land, but the command then notices, and either moves the lane or fails and asks to be repeated. This was read, not run.
