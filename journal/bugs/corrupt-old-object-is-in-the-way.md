# One corrupt old object stopped collection, hid other results, or ended nodes

**How it showed.** By reading, and then in tests. A corrupt document of a part whose rows were merged long ago failed every later collection of its shard, so the store grew for ever, and it failed the search for results in other parts.
So did a removed shard's count under `released/`. By reading, a corrupt file of results that a topic lacked ended each of the shard's nodes at every start, where a lost one only held the partition.

**The cause.** Each of these readers passed on the error of an object that it could do without, and nothing ever replaces those objects.

**The fix.** The collector keeps a corrupt part, with a warning, and goes on. The search for results passes over it, and names it only if they are nowhere else. A corrupt count releases nothing.
Corrupt results hold their partition as lost ones do, until they are put back or `results release` gives them up.

**What it costs.** Such a part and its results stay until an operator deletes its document.

**The test.** `a_corrupt_old_part_hides_no_other_results_and_keeps_no_other_garbage` and `a_corrupt_count_of_a_removed_shards_results_stops_no_collection` in the suite `checkpoint_store`, which failed before,
and `a_partition_whose_stored_results_are_corrupt_is_held_until_they_are_put_back` in `results`, which fails without the fix too.

**The attack.** It was by reading, and found nothing.
