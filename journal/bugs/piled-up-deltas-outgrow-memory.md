# An embedded ledger with checkpoints every 20 ms passed its memory

**How it showed.** One such ledger reached 654 MiB with 512 set. It was seen once, and its load was not kept. Eight steady loads at that interval stayed under 470 MiB, on a machine so busy that it made at most 15 checkpoints a second.
When merges were kept from running for 2,745 checkpoints of large rows, the next merge took the node from 402 MiB to 1,040. That this is what happened the first time is likely, and not proved.

**The cause.** A merge read all of a table's unmerged deltas side by side, and holds a block of about 130 KiB of each. At 50 checkpoints a second, thousands pile up behind one slow merge.

**The fix.** A merge takes at most 300 layers, beginning with the oldest delta, and the next takes more. A pile of 2,315 then took the node to 519 MiB. Such a merge drops no expired rows, as it ends before the checkpoint whose time it knows. A request for new bases stays until a whole merge has met it.

**What it costs.** Rows of such a pile are merged twice.

**A restore had the same fault.** It read all layers at once, and a forged pile of 6,009 deltas took a start with 512 MiB to 990. Planning alone took memory by the square of their number, as it copied the way to each epoch.
A plan now keeps only the last step to each. A restore whose reader would take over half of the state store's memory, for more than 300 layers, first merges the deltas in the checkpoint store, 300 at a time. So it then waits for a store that is full.
Applying them in stages was rejected, as it would put older rows on a disk whose label names a newer checkpoint.

**The test.** `deltas_that_have_piled_up_are_merged_a_bounded_number_at_a_time` in the suite `checkpoint_store`, and `deltas_that_have_piled_up_are_merged_before_they_are_restored` in `checkpointing`, which failed before.

**The attack.** Three merges at once, each up to another checkpoint, worked on 680 deltas with deletions, between collections. Every kept checkpoint still restored, from nothing and from eight earlier epochs. Expiry and resizes were only read, and no fault was found.

**The second attack,** on the restore, was by reading, and found nothing.
