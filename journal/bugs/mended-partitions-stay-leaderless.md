# After a whole triple had stopped, mended Kafka left healthy partitions without a leader

These are three bugs in [the mend](../../docs/how-to/patch-kafka.md), found by attacking it. None lost a record.

**How it showed.** All three brokers stopped, and came back with empty disks among them: 34 of 131 partitions had one replica in sync and no leader. In another trial the first to stop never came back:
130 of 131 partitions waited for an operator, though both complete replicas were up and whole.

**The cause.**

1. Among empty logs, the mend elected a broker before that had told the controller which disk holds the log. Kafka deposed it on hearing that, and elected nobody until its next check for imbalance, up to 300 s later.
2. On hearing the same, Kafka 4.2 forgets which replicas were complete. The mend then waited for every replica. 4.4 does not forget.
3. The mend could not tell a log that never had a record from one that has lost them all, and so waited for the third replica of every idle partition, results included.

**The fix.** A broker is elected only once its disk is assigned, as in Kafka's own elections. Assigning a disk keeps the lists. A replica that is in sync and empty keeps a file `never-written` in the log's folder,
and deletes it within 250 ms of its first record. If every complete replica has that file, the partition waits 20 s for the third, like any other.

**What it costs.** One empty file for each idle partition. If *both* complete replicas are put back from backups made before the first record, and the third is down for over 20 s, its records are lost. That was already so for two backups that have some records.
If the broker that stays away was one of the last two to stop, everything still waits for `kafka lost-disk`, since it may have the only good copy.

**The test.** In `crates/kafka/tests/brokers/bad_disks.rs`: `empty_partitions_get_leaders_though_their_first_replica_has_a_new_disk`, which shows the first only when it wins a race,
`an_empty_disk_does_not_make_the_others_wait_for_a_broker_that_was_out_of_sync` and `a_partition_that_never_had_a_record_does_not_wait_for_a_broker_that_is_gone`.
