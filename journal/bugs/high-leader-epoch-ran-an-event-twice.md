# An event ran again, or not at all, after damage to a batch's leader epoch

**How it showed.** Three batches had run, and the source's leader then changed. The second batch was damaged to claim the new epoch, and a broker that had crashed believed it. Its event got a second result.
A first fix covered only that very case. A review then staged five more, with the engine alone or with a reader on a real broker:

- A sibling ordered the batch and its successor from a healthy copy, while this replica had read it from the damaged one. It was ordered again.
- The other way round, the sibling ordered it from the damaged copy. If no earlier landmark showed the difference, this replica dropped the successor, and **that event was lost.**
- The reader heard of its sibling's progress on a connection that it trusted already, and so went back unchecked.
- The position came from the earlier release, and had no trail.
- The successor, or the batch itself, was no landmark, as after compaction. These share a test with the case before, at which the old code already fails, so their own failures were only reasoned.

**The cause.** Positions compare by leader epoch first, so a damaged epoch looks like a lost tail. Each earlier guard knew one shape of trail.

**The fix.** Within one log, epochs and offsets put records in the same order. Both guards now go by that, and need no trail.

- The engine takes no chunk that disagrees with the ordered position in this way, unless its reader began at that very position. It drops what it has, and sends the reader back with the new command `Rewind`.
  Before, the reader had to guess from the trail that it should go back. By reading, it could miss that if the sibling had gone on meanwhile, and the node then stopped with "skipped from".
- The reader goes back only after it has looked at the last record that was read. If the leader still has a batch of that epoch there, or compaction has been at the place, the partition is held as `source_damaged`.
  A healthy copy ends the hold.

**What it costs.** Two or three more requests after a lost tail. A replica that has read past a lost tail before its sibling's batch comes reads those records once more.
A tail that really is lost holds its partition if a batch with the cleaner's mark, or a gap, has taken the place of the last record. The way out of that is `topics replace`.

**The test.** In the engine, `records_that_a_sibling_has_ordered_are_not_ordered_again_under_a_later_leader_epoch` and `a_record_that_sorts_before_a_siblings_damaged_batch_is_not_passed_over`.
On a broker, `a_last_batch_but_one_whose_leader_epoch_is_damaged_after_it_was_read_does_not_run_again` and the tests of `believed_epochs.rs`. Each failed without the fix.
The engine's simulation loses tails, so it now sends readers back too. The races were not staged with whole nodes.

**The attack.** By reading, no change of leader, failover or lost tail makes this repeat or drop a record, and a rewind cannot loop, as a chunk that begins at the tail is always taken.
One flipped bit still [ran an event twice](negative-leader-epoch-ran-an-event-twice.md). So did [two adjacent batches](two-damaged-leader-epochs-ran-events-twice.md) that claim the same later epoch.
