# `order-log apply` did not end if it replaced both voters beside a dropped one

**Who found it.** The cluster simulator, in 3 of the first 12 seeds of its new mode `--change-log`. It is a remainder of
`apply_hangs_beside_a_dropped_voter`.

**How it showed.** One listed server was dead and dropped, and the command replaced the other two. The lanes ended with
both newcomers and one unlisted server as voters, and the command waited until the dead server returned. Nothing was
lost.

**The cause.** A newcomer took a voter's place only if the leader had missed the third server for 20 s. After the first
swap the leader was itself a newcomer, which had not run for that long. So it added the second newcomer as a third
voter.

**The fix.** A pair's leader swaps whenever some listed server has no live copy, however long it has known that. The
lane is on two disks before and after.

**What it costs.** Nothing.

**The test.** `both_voters_can_be_replaced_at_once_by_servers_that_have_only_just_started`, and
`no_record_is_lost_while_log_servers_change_and_the_store_moves_beside_a_dropped_voter`.
