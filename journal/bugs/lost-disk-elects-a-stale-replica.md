# `kafka lost-disk` could elect a replica that lacked acknowledged events

**How it showed.** It was found by comparing the command with [the mended controller](damaged-broker-erases-a-source.md), and then staged. `local up` runs the command whenever a broker's folder is empty, so it overruled the mend.

**The cause.** The command elected the survivor whose log ended in the latest leader epoch. A replica that is out of sync can have that one: it may have led for a moment, or a bit of an epoch may have flipped, which no checksum covers.
The complete replica then cut its log to match.

**The fix.** The command asks Kafka which replicas were complete when they stopped. It elects another only if that has every record of the best of those, as the mended controller does.

**What it costs.** One more request for each partition without a leader, and rarely two. Unmended Kafka forgets that a replica was complete once it has crashed, so there the command mostly goes by the epochs, as before.

**The test.** `the_command_does_not_elect_a_replica_that_is_behind_but_ends_in_a_later_leader_epoch`, in `tools/cli/tests/sidelining/lost_disk.rs`.

**The attack.** Among complete replicas the command still went by the epochs. So beside a lost disk, a copy with a flipped epoch and a torn end was elected, though the third had every record.
The command now has [the controller's rule](damaged-leader-epoch-wins-the-election.md) too: a log that ends in an epoch that has not begun loses to any sound, complete one that is at least as long.
Where Kafka lists no survivor as complete, any sound one counts. That costs one more request for a damaged log, and none for others.
The test is `a_copy_that_has_lost_records_is_not_elected_for_a_leader_epoch_that_has_not_begun` in `kafka_log`, which failed without it. Unmended brokers were not staged.

A second attack, by reading, found that a sound copy always stays in the ranking, and that the only complete copy is never passed over.
That test's brokers now have a session of 6 s, since broker 1 could rightly lead if a busy machine had the elected one fenced. It still fails without the fix.
