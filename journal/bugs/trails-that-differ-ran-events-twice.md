# Events ran twice where a leader epoch began without a landmark

**How it showed.** An attack on the [trail](restored-kafka-skipped-new-events.md) gave a node a backlog of 130,010 events and a slow log server. Each leader epoch began with a batch that bore the cleaner's mark,
which any producer can set. There were 132,410 results and no alert. The example rejects a repeated id, so its balances stayed right. No release had this bug.

**The cause.** Such a batch is no landmark, and neither is one that compaction has thinned. A run that ended in it entered the epoch without one, and the next run named only its newest batch, which then passed for the epoch's first.
So the replica's own trail contradicted the order log's. It went back to the end of that run and read on, though its next batches were under way with the same records.

**The fix.** A run names every epoch that the trail before it lacks, whatever the position's epoch. Replicas can still differ, if one reads a batch before it is compacted and the other after.
So a replica goes back only for a sibling's batch, after which none of its own is under way.

**What it costs.** Nothing. The format is the same.

**The test.** `a_reader_whose_trail_differs_from_the_logs_orders_no_record_twice` and `a_run_names_the_first_landmark_of_a_leader_epoch_that_an_earlier_run_began_without_one`. The trial then gave one result for each event.

**The attack.** By reading, a reader that is called back always starts at or before the queue's tail, so nothing is skipped. It takes on the ordered trail, so it is not called back in a loop.
But on real processes an event [still ran twice](high-leader-epoch-ran-an-event-twice.md) if the damaged batch was the last but one that had been read.
