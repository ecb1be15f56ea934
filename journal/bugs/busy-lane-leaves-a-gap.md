# One busy partition left a gap in a backup

**Found by** an independent test of the operator's tools.

**How it showed.** With 64 lanes and the follower away, 95 MiB came through one partition. The archive stopped at 32 MiB of its 2 GiB, with no warning.

**The cause.** Each lane had an equal share of the room, whatever the others used.

**The fix.** The room is that of the whole archive, and a node warns when it is used up.

**What it costs.** While a backup lags, each node lists the whole archive at each trim. Shards that archive at the same moment can together pass the limit by one trim each.

**Test.** `one_lane_may_take_all_the_room_and_the_others_get_only_what_is_left`.
