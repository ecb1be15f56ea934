# A release named a sequence that was ahead of its place

**Found by** `simulate 74 --change-lanes --resends`, on the first run of that workload. Resends have no part in it; they only changed the timing.

A results partition was held, since its first 103 records had been deleted uncounted. Its fourth result lay at offset 103, above the high watermark. The hold paired offset 103 with the broker's sequence, 4,
which that batch had already moved. The operator released it with the true count there, 3. Then offset 103 was deleted too. The broker still expected 4, as the release said, so the survey took the deleted record for a
foreign one, and counted 3 results where there were 4. The fourth would have been published again.

**The fix.** While the log reaches beyond the hold's place, the release works its sequence out from the operator's count, as it does when the broker has forgotten the producer. A wrong count then gets a refusal and another hold.

The count that the alert calls most likely came from the same sequence, so it was too high by that batch. An operator who took it would have skipped those results if the batch was then lost.
The alert now suggests no count meanwhile. `a_batch_above_the_high_watermark_moves_neither_a_release_nor_the_likely_count` tests both, so that neither depends on one seed's timing.
