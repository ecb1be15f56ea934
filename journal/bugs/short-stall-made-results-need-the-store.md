# After a short stall of a broker, results waited for the checkpoint store

**How it showed.** On a starved machine, `chaos` with seed 904861238737344 had 9 of 64 partitions give no result for 300 s during an outage of the checkpoint store. The round before had killed a broker and a node,
and the store was killed as soon as that broker was in sync again. Its logs were not kept, and the same seed then passed. So the fault below is proved, but that it struck that run is only likely.

**The cause.** Since [an earlier fix](unwritable-results-stopped-all-sources.md), a partition that took no result for 5 s let go of all its checkpointed results, however few. It then needed the store to publish anything.
So did one whose end had been read only in part, as after an answer from a deposed leader.

**The fix.** In both cases a partition keeps its results in memory until those *that checkpoints hold* pass its share of a quarter of the backlog's bound. That amount cannot grow during an outage, so no result leaves memory then.
The engine bounds the later ones, and stalled partitions still hold back no events.
A later review found two more needless waits. A partition let go at its share even if the others used none of theirs, and the results of posted events always left with their checkpoint, so that 50 ms of lag was enough.
Now none lets go until all partitions together pass that quarter, and the same rule holds for posted events.

**What it costs.** That much memory, which was within the bound already. The quarter is 32 MiB, or 1/64 of the memory of a node with less than 2 GiB.

**What is left.** A partition still waits for the store if it was further behind than that when the outage began, or is held or refused for a time. Under that test's load, with every partition stalled, that takes about a minute.
Its results cannot be recomputed, as a replay starts from the same store, and later ones must not pass them. Keeping them all would break the bound on memory, or [stop every source](unwritable-results-stopped-all-sources.md).
Only a second copy on the node's disk would cure it, which we did not build. `a_partition_that_is_far_behind_goes_on_without_the_store` is the expected failure.

**The test.** `a_few_results_of_a_stalled_partition_stay_in_memory`, `a_read_that_ends_early_makes_only_many_results_wait_in_the_checkpoints` and
`results_that_pile_up_in_an_outage_of_the_store_push_out_no_earlier_ones`, and for the review `a_stalled_partition_may_use_the_memory_that_the_others_leave` and
`a_few_results_of_posted_events_stay_in_memory_too`. Each failed without its part of the fix.

**The attack.** The fault was staged under that test's load: all brokers were paused for 9 s, the store was killed, and the brokers were woken. Without the fix, 50 partitions gave no result, and the nodes' logs showed 50 partitions asking the store
for theirs. With the first version of the fix the trial passed, and reading found the read that ends early. But at a load of 600 the brokers starved for minutes. That version counted all waiting results,
so a minute into the outage partitions passed their shares, dropped their few checkpointed results, and waited for the store after all. Another such run ran out of its 60 s of patience with no result asked of the store, as brokers
were short of replicas in sync. So starved brokers alone can give the same symptom.
With the whole fix the staged trial passed at a load of 400, and no partition of results waited for the store. A failed `chaos` test now prints each process's status and log.

These are the other ways in which a ledger that serves can come to need the store. They were read, and not staged.

| what needs the store | could it be that run's cause? |
| --- | --- |
| Results that no replica has in memory, as both have restarted or done a state sync since the partition stalled | Yes, but it takes two such events within one stall. |
| A lane that resumes, for its depositions and its check | Hardly. No log server was struck, so elections must have failed for a minute. It stops all partitions, and 55 had answered. |
| The bound on what no checkpoint holds, or a full order log | No. They too stop all partitions, and a minute of outage filled 9 of 176 MiB. |
| Results that Kafka has lost, or that are held, denied or of a lost topic | No. The only power cut was five rounds earlier. |
| Results of posted events, which then always left memory with their checkpoint | No. The probes are in the sources. |
| A source's landmarks, after a new connection or a rewind, and the results' marks | No. Each is waited for 10 s at most. |
| A source's old gaps, the coordinators' notes and verdicts on poison | No. That load has no gap, transaction or poison event. |

The later rule was attacked by reading. The results of posted events stay within the same quarter, so they cannot hold events back alone, and a gap in them is still filled from the checkpoints.
