# While two zones were parted, one replica's producers waited for the whole split

**How it showed.** On separate machines, at 600,000 events/s, two zones could not reach each other. The partitions of the shards with a replica in
each waited 0.4 to 5.6 s.

**The cause.** Each replica had batches that the other lacked, and both appended. A replica cannot win an epoch from one that always has
batches under way.

**The fix.** The winner takes the producers' batches out of the loser's skipped records.
[The decision](../partial-failures.md#two-zones-part-under-load) has the figures, and what is left.

**The test.** `no_event_waits_half_a_second_while_two_zones_part_and_every_lane_is_busy`, and the engine's module `unheard_siblings`.
