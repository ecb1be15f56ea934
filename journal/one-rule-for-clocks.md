# A node counts on by its uptime, and the clocks only steer

## The problem

Five guards had each been added for one fault of a clock. An independent test by a model then fired timers early in three new ways: a
clock that was set back, one of two that lost 3 s at a time, and new log servers that were an hour ahead. A restart believed any clock.
One such start made `--at` export 10 of 51 transfers. And 16 to 29 of 1,500 results were dated before their events were sent.

The guards judged each clock by its own last reading, in one direction. They never asked what time the node knew it to be.

## The rule

A node holds an interval in which the time lies, and moves it on by the uptime. It widens by 1 ms a second, and each reading of the
median clock narrows it again. A reading outside it pulls it only to its edge, and one that is over 5 s away does nothing but raise the alert.
Only an operator, or another node whose count agrees with the clocks, replaces it. (`runtime/src/calendar/reckoning`)

| question | choice | instead of |
| --- | --- | --- |
| Which time goes into a batch? | The interval's end, read after the inputs. So no result is older than its event, and the format is unchanged. | A second time in each batch, for results alone. |
| When does a timer fire? | When the order log's time and the start of its owner's interval have both reached it. | By the log alone, where one misdated batch fires everything. |
| What about a step of under 5 s? | It is absorbed at 1 ms a second. | Following it, which is how steps of 3 s got through. |
| What if the uptime leaps? | It looks like a pause. After over 2 s unseen, another node's count is believed if it lies within that span, or else the clocks if they do. | Counting on. The simulator's leaps of a year would enter the log. |
| What if one node's uptime runs fast? | Another node's count and the clocks outvote it, once it is 5 s off. | Holding timers whenever the clocks are behind, which stalls them for a mere step back. |
| How does a confirmation reach a node that is down? | From the other nodes' counts. | A document in the store, which would also confirm a leap that came after it. |
| Are enqueued events held with the timers? | No. They overtake a timer that is held for over a second. | Holding them, for a year if a clock was once a year ahead. |
| How are events dated in an unconfirmed gap? | By the clocks. | By the last known time, which gives a healthy ledger a wrong `now()`. |

The alternatives were only reasoned about.

**Its cost.** Every node asks each log server for its time twice a second; before, lane 0's did so 100 times with timers, and none without.
It syncs a small note every 10 s. A node of a cluster that has no count waits up to 2 s for another's. A virtual machine whose uptime stood still needs
`clocks confirm`, where a restart used to do. None of this was timed.

## What cannot be told apart

**An outage from clocks that are ahead after a reboot.** Let every node's machine be off for a time D, with right clocks. Or let them reboot at
once, with the clocks ahead by D. Both leave the same disks, the same uptimes and the same readings. So a rule does the same in both: if it fires
the timers of that gap, it is early in the second, and if it holds them, it stalls a healthy ledger in the first. That holds for every D, so only
the limit can be chosen. It is 4 days, so that a ledger comes back from a long weekend unattended. A clock that is hours off gets through.
A new or restored ledger has no earlier count at all, and an operator has just started it, so it believes the clocks. So does a lone node whose note is lost.

**A leap of the clocks from an uptime that stood still.** Either way the clocks gain on the uptime. The node counts on, as a late timer can be mended.

**Clocks that are set back in a pause from a leap of the uptime,** if the step is shorter than the pause, or than the time for which the node was
down. The clocks are followed. Their later correction is a leap, which is not, so no timer fires early unless an operator confirms it.

**A lone node's leap of the uptime from a pause, while its clocks are far behind.** Neither source is left to check the other, and it counts on.
But it drops an unseen span of over 4 days if the clocks lie before it, as a date in the future cannot be taken back. The simulator's seed 2 showed
that, with a lone node's results dated a year ahead. The cost: a node that really was stopped for so long, while its clocks went back by still more,
is late by that span. It raises the alert, and needs `clocks confirm` once the clocks are right.

## Backups

The calendar never goes back, so epochs after a fast start keep a date in the future. The follower notes each range of dates that it finds
too late: an epoch is dated after the follower read it, or its own batches are dated before the calendar. The second sign also reaches a
follower that comes days later. The ranges travel in each chunk's head. `--at` is refused if the next epoch's date is in one. The lag and the
fence go by the batches' own dates. If the ledger and the follower share a wrong clock, neither sign shows until it is corrected, and then only for as far back
as the clock was ahead. Errors of under 5 s are not noted, as right clocks may differ by that.

## The tests

`each_fault_has_its_outcome` is the rule as a table. Two seeded tests check that right clocks keep the true time in the interval, and that no
clocks move a running count faster than slow drift. `examples/cards/tests/holds` and
`after_a_start_with_a_fast_clock_no_time_claims_more_than_the_backup_has` run real processes.

The cluster simulator checks each native result's date, and `--slow-clocks` sets all clocks back. Its seed 7 broke the first form of the rule: an
uptime leapt a year while the clocks were behind, and the node asked only the clocks whether it had. It now asks the other nodes first.
That check first demanded the true time even under slow clocks, which seeds 2 and 7 missed by 5 and 138 ms. The rule lets such clocks steer, and no rule can
do without that, as an uptime drifts too. For a while the check allowed 6 s there, which would have hidden a node that followed a step. It now allows 1 ms for each second
since the clocks were first set back, and 6 s only after an uptime has leapt.

Seed 16 then put a year's leap into the log. The nodes of a new ledger wait for no other's count, as none has one, and that had lasted until their
first restart. Now [they wait too](bugs/a-node-without-a-count-spreads-wrong-clocks.md). The same seed then ran a request twice, which was the mode's own fault: it had left out
`Idempotency-Time`, though a leap of the uptime shortens the window and only that header then protects a key. It now sends the header, and accepts a 400 for a time that is ahead.

`one_log_server_dates_no_batch_and_the_replica_is_told_to_wait` covers the quorum, which the table leaves out.
