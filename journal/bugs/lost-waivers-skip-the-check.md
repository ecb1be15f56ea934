# A replay went unchecked once the store had lost its count of accepted changes

**How it showed.** By reading, and then in a test of the engine. After `results accept-changes`, the store loses `answers/accepted.json`. The next replay then took any results.

**The cause.** A replica went only by the [receipts](replay-changes-results.md) of its own round. Without that object it was back in the first round, of which the newer batches have none.

**The fix.** Receipts of a later round count too.

**What it costs.** After such a loss, `results accept-changes` must be run until its count has passed the lost one, or the object be put back.

**The test.** `a_replay_is_still_checked_if_the_store_has_lost_its_count_of_waivers` in the suite `outages`, which failed without the fix.

**The attack.** The count never falls by itself: not by an accepted loss of the order log, by going back through `disputed/`, or by a verdict. So the fix changes nothing for a store that is whole.
It had missed the other use of receipts. The trial of a poison event still passed over those of later rounds, and so did not learn what this build had answered before. They now count there too.
`a_fenced_replay_that_stands_still_finds_the_last_receipt_of_the_log` has that case, and failed without it. Putting the object back voids the receipts that were written without it, so take a checkpoint first.
