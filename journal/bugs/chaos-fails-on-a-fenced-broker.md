# `chaos` failed when Kafka fenced a broker under one of its own requests

**How it showed.** On a busy machine, a run with seed 8592551573268554 recovered from every fault, and then ended with "the cluster has fenced this broker". The ledger had broken no promise.
On a starved one, seed 7867539769217525 got `NotLeaderOrFollower` before any fault, and with seed 4498154878712609 `kafka restore` was not done in its 60 s.

**The cause.** `chaos` asks Kafka for things of its own: where its consumer begins, the brokers' settings at the start and the end, and what an operation needs to stage its mishap.
It took one unanswered request, or ten seconds without a leader, for a failure. Which requests failed is likely and not proved, as the errors had no context.
`kafka restore` waits a minute, and then says that it is safe to repeat. The nodes kept taking the lead from a broker that really was slow, so that answer was true.

**The fix.** Each of those requests is repeated after an error that may pass, within the trial's patience. In a wait, such an error counts as "not yet". `verify` and the final reading
also repeat their request for metadata. `chaos` repeats a restore that has run out of time, within the same patience. Another command that failed [was itself wrong](commands-give-up-on-a-busy-broker.md).

**What it costs.** `chaos --config` with wrong brokers or topics says so only after `--patience`. A restore may now take that long too, where one try had 60 s. No document promises a time for it.

**The test.** `a_trial_waits_for_a_broker_that_is_silent_at_its_start`, and `a_sideline_that_is_refused_for_want_of_a_copy_is_given_again`, whose first restore now runs out of time.
The other requests share that code, and their moments cannot be staged from outside. [A second reader](../reviewing-changed-tests.md#two-tests-that-failed-on-a-busy-machine) checked the change to the last look.
