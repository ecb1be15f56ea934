# Moving the checkpoint store left the log servers with two arbiters

**Who found it.** An independent test of the order log, by a model, with the scripts
`moved_store_lets_the_order_log_fork` and `moved_store_blocks_a_change_of_log_servers`.

**How it showed.** After the documented move, a restarted log server used the new store and the others the old. A group
of two was founded again once through each, and answered batches were dropped. The old list of servers also kept
`order-log apply` from finishing.

**The cause.** A log server opened the store once, and trusted that copy for ever.

**The fix.** A log server reads `[checkpoints]` again from its file. A copy that lacks the mark in the lane's label
settles nothing. The label alone is not enough, as a paused voter has an old one. So while the file names another copy,
both must agree. Once the label shows the move, the server copies the rulings over and follows.

**What it costs.** A read of the configuration file every 2 s. A server whose file keeps the old address cannot found a
group of two again. If it has also missed the label's change, nothing tells it of the move.

**The test.** `a_running_server_agrees_with_a_restarted_one_though_its_lane_has_missed_the_move` and
`a_copy_that_was_left_settles_nothing_and_its_rulings_follow_the_server`.
