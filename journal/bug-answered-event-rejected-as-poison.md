# An event that had been answered was rejected as poison

**How it showed.** We found it while letting more kinds of failure count in a trial. An event was answered over HTTP, and its node was killed. In the replay the same build aborted on it, as it might with less memory. `poison reject` rejected it.

**The cause.** The command knew only of answers that were in Kafka, or that a running process remembered.

**The fix.** Nodes keep digests of their answers. Each now testifies whether this build has answered a batch that its replay has yet to answer, and the command then refuses.

**What it costs.** Such an event must run again, so it needs the machine that could run it. An answer whose digest was lost is still unknown.

**The test.** `an_event_that_was_answered_is_not_rejected_though_it_now_ends_the_process`, in `tests/poison`.

**The attack.** By reading, one gap is left. A node looks only at the batches that its replay has room to declare. Suppose that an event's own batch was never answered, a later one that depends on it was,
and the event fails only after a restart with less memory. Then that answer can be missed. The guide now says to give the nodes no less memory.
