# After Kafka was restored from a backup, new events were skipped

**How it showed.** Of 120 events that Kafka acknowledged after a restore, 100 never ran, and there was no alert. A node that had been running did not read or publish at all until it was restarted.

**The cause.** A position is a leader epoch and an offset. Restored controllers hand out an epoch for the second time, so the new records had the positions of old ones. If there were enough of them,
no fetch even diverged. And the client and the publisher kept the highest epoch that they had seen, so they waited for a leader that no longer existed.

**The fix.** Only content can tell the two logs apart. A reader keeps *landmarks*: the epoch, offset and checksum of the first and last batch that it has read in each recent epoch. They are saved in the
checkpoint store whenever an epoch is new. Before it takes anything from a new connection, it fetches the newest landmark. If another batch of the same or an earlier epoch is there, or the place is
empty under a leader whose epoch is no higher, the partition is held with the alert `source_restored`, and is not trimmed. `topics replace` is the way out, and the runbook's steps lose no new event.
An ordinary lost tail has a higher epoch there, and is read on as before. The client gives up a leader epoch once every broker has contradicted it for 5 s, and the publisher follows.

Two cases remain, by reasoning. A restore goes unnoticed if every node died before it had saved the first landmark of an epoch, and none read again before the restore. And if the reused epoch's records all lie
before its landmark, and a higher epoch has begun by the time that a node looks, they are skipped with only the alert `source_lost_tail`.

**What it costs.** After each change of leader or connection, a partition waits for one more fetch. An idle one also waits for a small object from the checkpoint store, for 1 s at most, or 10 s when the node starts. Each busy partition's object is rewritten once a minute.
None of this was timed. The checkpoint store has a new folder, `landmarks/`. An existing ledger is protected from the first record that it reads.

**The test.** `a_restored_source_is_held_before_a_new_record_passes_for_an_old_one_and_results_go_on`, with a running node and a restarted one.
