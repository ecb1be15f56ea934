# `chaos` failed when Kafka fenced a broker during its last look

**How it showed.** On a busy machine, a run with seed 8592551573268554 recovered from every fault, and then ended with "the cluster has fenced this broker". The ledger had broken no promise.

**The cause.** At its end, `chaos` waits until the brokers' settings show no trace of sidelining. It took one unanswered request for a failure. That this was the request is likely and not proved, as the error had no context.

**The fix.** A passing error from Kafka counts as "not yet", within the same patience as before. Any other now says what was being read.

**What it costs.** Nothing.

**The test.** There is none of its own, as the moment cannot be staged from outside. [A second reader](reviewing-changed-tests.md#two-tests-that-failed-on-a-busy-machine) checked the change.
