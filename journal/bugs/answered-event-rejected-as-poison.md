# An event that had been answered was rejected as poison

**How it showed.** We found it while letting more kinds of failure count in a trial. An event was answered over HTTP, and its node was killed. In the replay the same build aborted on it, as it might with less memory. `poison reject` rejected it.

**The cause.** The command knew only of answers that were in Kafka, or that a running process remembered.

**The fix.** The order log keeps a [receipt](replay-changes-results.md) for each answered batch. Each node testifies whether this build has answered a batch that its replay has yet to answer, and the command then refuses.

**What it costs.** Such an event must run again, so it needs the machine that could run it.

**The test.** `an_event_that_was_answered_is_not_rejected_though_it_now_ends_the_process`, in `tests/poison`.

**The attack.** Reading found four ways in which an answer that only a digest tells of was still missed. Each needs an event whose own batch has left no digest, or an earlier verdict.

- A node looked only at the batches that its replay had room to declare, and a restart with less memory leaves room for fewer. It now looks at all that it has read.
- A node that had yet to read a lane said nothing of it. It now says that the lane's next batch may have been answered, if it has any digest that late.
- A node that was waiting for room for its payloads left the digests out of its report altogether. That was only read, and has no test.
- A verdict renames the digests of all later batches, so those from before it were overlooked. They now count too.

Nodes testify lane by lane, and it is enough that one replica of the shard gets that far, so a sibling with less memory blocks no verdict.
If all have too little, the command refuses until they get the old amount back.
`a_replay_tells_of_an_earlier_answer_that_it_has_no_room_for_or_has_yet_to_read`, in `engine/tests/held_calls.rs`, shows the first two on the engine alone.
`a_verdict_does_not_hide_that_a_later_event_was_answered`, in `tests/poison`, shows the last on real processes.

Those digests have since become receipts. A fenced replica reads its lanes to their ends for them, whatever room it has, and reports the newest that this build has written.
A second reader went through the four ways with receipts, and found each still covered.
