# Deleting `HALTED` adopted the faulty replica's checkpoint

**How it showed.** When the faulty replica uploaded first, its checkpoint was complete before the healthy one compared its own. The healthy one halted the ledger. Once
`HALTED` was deleted, every node restored the faulty rows, and nothing disagreed any more. The faulty replica also went on answering until its next checkpoint.

**The cause.** The halt said that replicas had disagreed, and not which checkpoints that put in doubt.

**The fix.** Every node that halts writes the newest checkpoint that it has stored under `disputed/`. While that is there, nothing restores from the store. After `HALTED` is deleted,
the first node to start claims the job, and discards the manifests, parts and layers after the oldest of those checkpoints. The replicas then compute and compare them again.
If that checkpoint is not among the newest three, whose order log is kept, or is of an earlier configuration, the nodes refuse to start and name the object to delete. A replica whose part differs now also tells its peers at once.

**What it costs.** One more listing for each checkpoint, and a longer replay after such a halt. A node that was cut off during the halt must be stopped before `HALTED` is deleted, as the message says.

**The test.** `deleting_the_halt_does_not_adopt_the_checkpoint_of_a_faulty_replica_that_uploaded_first` and
`a_dispute_that_reaches_back_past_the_newest_three_checkpoints_is_left_to_an_operator`, in the suite `checkpointing`.

**The attack.** Both tests fail if no dispute is written. But the fix had made a new bug. If the order log had also lost batches, deleting `HALTED` discarded the checkpoint that held their only record and was the witness of their loss,
and the ledger went on without 20 acknowledged transfers. A node now first asks the log servers whether they reach the newest checkpoint, and halts if they do not. `order-log recover` no longer fails over a dispute that the next start settles.
`a_checkpoint_in_doubt_is_discarded_only_once_the_order_log_holds_its_events`, in the suite `witnesses`, fails without that.
