# A build with changed logic answered a new read before its replay was refused

**How it showed.** `no_build_changes_a_result_after_the_loss_of_every_disk` failed in a full check on a busy machine. A restarted node with changed logic read a row as 2, which an answer had given as 1.

**The cause.** Each lane checks only its own [receipts](bug-replay-changes-results.md), once a job has made that batch's answers. The next epoch does not wait for that job.
So a new request in another lane could run on the changed rows, get its own receipt and be answered first. That receipt would then halt the earlier build too.

**The fix.** A replica that has just started appends no batch to a lane, until every shard has done the last epoch that the lane held at that start. An epoch is done only once its receipts agree,
and no later epoch can have had one, as it lacked this lane's batch. The lanes that end first go on first, so none waits in a circle.

**What it costs.** With several shards, a replica learns that from their progress reports, which come once a second, or less often with over 32 nodes. So new requests can wait that much longer after a whole shard has restarted,
or if a replica is lost just after its sibling's start. Batches of an earlier configuration are not waited for, so that a resize pauses no longer than before. That leaves the old race to a hotfix that follows a kill at the very start of a configuration.
A batch that was in the log without a receipt [is still not covered](bug-replay-changes-results.md).

**The test.** `a_hotfix_answers_no_new_request_before_every_lane_has_checked_its_replay` in the suite `outages` delays each job of a replay in turn. It failed without the fix.
