## The ledger's side of Kafka

**Read:** the source reader with its landmarks, trails and checks of transactions, the engine's queue and the batch format, the publisher and its link to the brokers, the audit of topics, and `topics replace`, `results release` and `skip-input`.

**Found.** The guards against a damaged leader epoch each knew one shape of trail. [Five more ways](bug-high-leader-epoch-ran-an-event-twice.md) got past them, and one of those lost an event. The
[hold on a healthy copy](bug-high-leader-epoch-held-a-healthy-copy.md) is fixed too. By reading, a replica could also order records that its sibling had passed with `skip-input`, if a later leader wrote them and its own copy was whole. The same fix covers that.

**What held, by reading.** A trail survives a replay, and `topics replace` clears it. A position or a batch of the earlier release has none, and gains one with the next record. Nothing was found in the publisher or the commands.

**Tests that had not been seen to fail.** Each of these now failed with its guard taken out: `a_position_alone_shows_a_restore_…` and `an_earlier_leaders_records_that_resurface_…` without the check of the trail,
`a_reader_that_is_ahead_in_another_log_…` without the reader's comparison of trails, `the_order_log_carries_a_positions_trail_…` without the engine's, and `a_last_batch_whose_leader_epoch_is_damaged_…` without the cutter's.

**Guards with no test.** The default of 12 minutes now has one. The look at the leaders after empty fetches has none, as it changes only how soon a client asks, and a test of that would assert a speed.
Nor has sidelining's switch away from a stale broker.
