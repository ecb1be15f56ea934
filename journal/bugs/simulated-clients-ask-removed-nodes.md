# The simulator's clients asked removed nodes for ever, and blamed the ledger

**How it showed.** `simulate 449 --native --change-lanes` broke Progress, with no event, result, read or request owed. What was left was a consumer group's request, which the message does not count.

**The cause.** The ledger shrank from 192 nodes to one while 21 of the others were paused. A paused process cannot find out that it was removed, so it stayed among those that clients pick from at random.
A group's request is sent again every 1.2 s, so it misses the only member for 30 s about one time in three: (21/22)^25. The member was idle and caught up. It had answered all 32 group requests that reached it
in the last configuration, and none reached it in the last 30 s. So the clients were wrong, not the ledger.

**The fix.** Clients give up on a paused process of a removed node once the current configuration is 10 s old. Until then they ask it as before, so it still wakes to requests that it must not answer from its old state.
They never give up on a member, or on a process that runs. No check or limit has changed. Such a process no longer gets a leap of its clock either, and a run without such a process draws the same numbers as before.

**The test.** Seed 449 of `native_topics_keep_every_promise_through_faults_new_lanes_deploys_and_lone_survivors`. Its trace is the same as before up to 14.88 s, and the work that was left is done by 16.2 s.
