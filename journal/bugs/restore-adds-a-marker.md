# A restore added a marker to the change feed

**How it showed.** In the independent check `disaster`, seed 869288, a backup ended at an epoch with no change and no checkpoint. The restored ledger had a marker for it, at an offset where a consumer had read that of a lost epoch. `backup positions` was one too high, so that consumer was not told of the truncation.

**The cause.** An epoch that ends in a checkpoint gets a marker, and a replay forces a checkpoint at its last epoch.

**The fix.** Markers go by the boundary that the order log has. One line forces the checkpoint, for restores, exports and checks of a backup, and for exports of a halted ledger. Other exports ask for theirs through a logged batch. By reading, the forced checkpoint otherwise decides only how rows travel and when they are saved.

**The test.** `a_restore_has_only_the_markers_that_the_original_wrote` restores an epoch with changes, one with a checkpoint, and one with neither.
