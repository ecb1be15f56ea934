# `status` said that results flow, blamed the wrong shard, or hid a cause

**Who found it.** An independent test of what operators are told, by a model.

**How it showed.** The last line was "Results flow" while events waited for the schema registry
(`status_says_results_flow_without_the_registry`). With shard 1 down it named shard 0
(`status_blames_the_healthy_shard`). A follower's objection vanished from the backup's alert once the lag passed 10 s.

**The cause.** The list of alerts that hold events lacked two kinds, and only the leading replica raises the registry's.
A lost shard makes every node unready, and the lowest shard was named. The alert had room for only one message.

**The fix.** Both kinds now make the state `partial`. The shard whose best node is worst off is named. The alert gives
the lag and the follower's words.

**What it costs.** Nothing.

**The test.** `results_do_not_all_flow_while_the_leading_replica_waits_for_the_registry`,
`the_shard_that_is_named_is_the_one_that_the_others_wait_for` and
`a_followers_objection_is_shown_however_far_its_backup_lags`.
