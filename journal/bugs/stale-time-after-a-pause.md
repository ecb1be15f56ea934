# An event got a time from before a pause

**Who found it.** An independent test of the engine, by a model, with the script `stale_now_after_a_pause`.

**How it showed.** A node was paused for 12 s. An event that was sent afterwards had a `now()` 12 s before it was sent.

**The cause.** The node's readings of the log servers' clocks had lapsed. Without timers it cut an undated batch, which
keeps the lane's last time. The driver also read the time before it took its inputs, so a pause between the two had the
same effect with timers.

**The fix.** Events of any application wait while the node knows no time. The driver reads the time after it has taken
its inputs.

**Its cost.** After a pause of over 10 s, events wait up to about a second for new readings. A node that starts while it
hears only one of three log servers orders no events until it hears a second.

**The test.** `one_log_server_dates_no_batch_and_the_replica_is_told_to_wait` and
`a_node_counts_on_from_a_quorums_time_until_it_has_stood_still`.
