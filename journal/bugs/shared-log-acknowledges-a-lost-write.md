# The shared log acknowledged a write that it had lost

**Who found it.** An independent test of the order log, by a model, with the script
`shared_log_acknowledges_a_write_that_it_lost`.

**How it showed.** A write to the shared log failed while the lanes' own logs were stalled. The next write, after the
shared log had reopened, acknowledged both. A power cut then lost an answered event.

**The cause.** An acknowledgement covers all earlier writes of its lane, and nothing recorded that one of them had
failed.

**The fix.** After a failure, the lane uses only its own log until that has caught up. The shared log also acknowledges
a write only if the lane's previous shared write is durable, which covers a write that overtakes the news of the
failure.

**What it costs.** One more uncontended lock for each shared append.

**The test.** `a_write_to_the_reopened_shared_log_does_not_acknowledge_one_that_failed`.
