# A build with changed logic answered a new read before its replay was refused

**How it showed.** `no_build_changes_a_result_after_the_loss_of_every_disk` failed in a full check on a busy machine. A restarted node with changed logic read a row as 2, which an answer had given as 1.

**The cause.** Each lane checks only its own [receipts](replay-changes-results.md), once a job has made that batch's answers. The next epoch does not wait for that job.
So a new request in another lane could run on the changed rows, get its own receipt and be answered first. That receipt would then halt the earlier build too.

**The fix.** A replica that has just started appends no batch to a lane, until every shard has done the last epoch that the lane held at that start. An epoch is done only once its receipts agree,
and no later epoch can have had one, as it lacked this lane's batch. The lanes that end first go on first, so none waits in a circle.

**What it costs.** With several shards, a replica learns that from their progress reports. Those come once a second, and now also once a replica has done no further epoch for 50 ms, which is one more small message to each peer.
So new requests wait about that much longer after a whole shard has restarted, or if a replica is lost just after its sibling's start. If the lanes were left at different epochs, they wait once for each, of which there are nine at most by default.
With relays, distant shards hear only the usual reports, which come less often in so large a cluster. A reconfiguration pauses that much longer too, if it leaves batches for the next configuration to run. None of this was timed on real processes.
A batch that was in the log without a receipt [is still not covered](replay-changes-results.md).

**The test.** `a_hotfix_answers_no_new_request_before_every_lane_has_checked_its_replay` in the suite `outages` delays each job of a replay in turn. It failed without the fix.

**The attack.** A second reader looked for an epoch that is in the log and cannot be done without a later batch, and found none. Room for rows and the state store wait only for earlier checkpoints, a full log and full memory hold back
only new events, and a fenced replay needs only batches that are logged. A lane that is beyond its configuration's end has nothing to cut, and the sibling of a replica that waits takes its lanes after the usual silence. All that was reasoned.
The first form of the fix went by the usual reports alone. Four lanes of four lengths then took 4 s in simulated time, and a lane turns new requests away once one has waited for 2 s. So the report at a standstill was added.
`lanes_of_unequal_length_go_on_without_waiting_for_the_usual_progress_reports` failed without it.
That form also did not wait for batches that an earlier configuration had cut, which left the race open just after a reconfiguration. The first test now has that case, and failed on it.
