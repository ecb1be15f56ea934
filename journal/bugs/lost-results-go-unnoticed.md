# A lost file of results raised no alert

**How it showed.** A ledger restarted, and its checkpoint store then lost a file of results. Nothing said so, until a retry got 504 in place of its answer.

**The cause.** The patrol compared results only with [spare copies](lost-keys-keep-nodes-down.md), which a node has only of what it has uploaded since its start.

**The fix.** The patrol also reads the results of posted events against their checksums, for as long as their keys are remembered, and raises `stored_results_lost` while any fail.
That is not `checkpoint_store_damaged`: holding collection and restarts would mend nothing here.

**What it costs.** Up to another 3 MiB/s of reads, and a listing of the parts and of the shard's files every 20 s. The effect on latency was not measured.

**What is left.** The answer itself needs a backup, which `lost_file_needs_a_backup` in `checks/known-bugs` shows. Results that only a topic could need are not read back.

**The test.** `results_that_a_retry_may_need_raise_an_alert_while_they_are_lost_or_corrupt` in the suite `checkpointing`.

**The attack.** It was only by reading, and found no false alert. A part's document is written after its files. The collector and the discarding of disputed checkpoints delete it before them, also after a resize, and the patrol looks for it again before it blames a file.
The test was later seen to fail with that reading switched off.
