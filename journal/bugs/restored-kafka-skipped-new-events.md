# After Kafka was restored from a backup, new events were skipped

**How it showed.** Of 120 events that Kafka acknowledged after a restore, 100 never ran, and there was no alert. A node that had been running did not read or publish at all until it was restarted.

**The cause.** A position is a leader epoch and an offset. Restored controllers hand out an epoch for the second time, so the new records had the positions of old ones. If there were enough of them,
no fetch even diverged. And the client and the publisher kept the highest epoch that they had seen, so they waited for a leader that no longer existed.

**The fix.** Only content can tell the two logs apart. A reader keeps *landmarks*: the epoch, offset and checksum of the first and last batch that it has read in each recent epoch. They are saved in the
checkpoint store whenever an epoch is new. Before it takes anything from a new connection, it fetches the newest landmark. If another batch of the same or an earlier epoch is there, or the place is
empty under a leader whose epoch is no higher, the partition is held with the alert `source_restored`, and is not trimmed. `topics replace` is the way out, and the runbook's steps lose no new event.
An ordinary lost tail has a higher epoch there, and is read on as before. The client gives up a leader epoch once every broker has contradicted it for 5 s, and the publisher follows.

**The second fix.** Saved landmarks come too late if every node dies first, as in an outage of the checkpoint store, and on unsynced sources they could be of several logs, so that their epochs proved nothing.
Now a position carries its own proof, a *trail*: the first batch of each of its last seven leader epochs, and its newest batch. Each run in the order log adds what is new, so the trail is as durable as the events, and
reaches checkpoints and exports. It is always of one log, so the check is exact, synced or not. If the newest batch is gone, the leader says where the position's epoch ends in its own log, and the last epoch before that place must
begin with the batch that the trail names. If the logs part before a whole trail, the partition is held, unless the source is unsynced and the trail is short. A replica that has read another log than its sibling has ordered drops what it read, and checks again.
The saved landmarks stay, as they also cover batches that were read and not ordered.

**What it costs.** After each change of leader or connection, a partition waits for one more fetch. An idle one also waits for a small object from the checkpoint store, for 1 s at most, or 10 s when the node starts. Each busy partition's object is rewritten once a minute.
None of this was timed. The checkpoint store has a new folder, `landmarks/`. An existing ledger is protected from the first record that it reads.
Batches of the order log are now of format 3, about 11 bytes longer for each partition in them. Format 2 is still read, but older builds refuse the new one, so upgrade all nodes together. A checkpoint grows by up to 200 bytes for each partition.

**The test.** `a_restored_source_is_held_before_a_new_record_passes_for_an_old_one_and_results_go_on`, with a running node and a restarted one.
The trail has `a_position_alone_shows_a_restore_whether_or_not_the_sources_are_synced`, `a_reader_that_is_ahead_in_another_log_goes_back_to_what_was_ordered_and_is_held`, and in the engine
`the_order_log_carries_a_positions_trail_and_a_reader_of_another_log_is_called_back`. `a_tail_of_several_leaders_that_is_simply_lost_holds_nothing` guards the other side.

**The attack.** If the reused epoch's records all lay before its landmark, and a higher epoch had begun, they were skipped with only `source_lost_tail`. With fsynced sources, a partition is now also held if
a later epoch that was read begins at or before a lost landmark. `a_restored_source_is_held_though_its_reused_epoch_has_ended_before_that_epochs_landmark` failed before that. Two runs of four minutes, with fsynced sources (before this change) and with unsynced ones
whose tails were cut, held nothing through elections, pauses, restarts of all of Kafka, trimming and a broker that stayed down. Neither did `topics replace`. Kafka 3.9 keeps a lone replica's epoch when its controller crashes too, so the tests restart the broker once more there.

**The attack on the trail.** It found that [events could run twice](trails-that-differ-ran-events-twice.md), which is fixed. Then a ledger of the earlier release, with two replicas and fsynced sources, went on under this build
through elections, pauses and restarts. Each of 110,969 events had one result, and nothing was held. Unsynced sources under real power cuts, and a cleaner that really runs, were not tried.
