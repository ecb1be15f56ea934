# Kafka loses acknowledged records with no crash: two bugs in `Partition.makeLeader`

This entry is written so that it can be sent to Kafka's maintainers. It concerns Apache Kafka 3.9.1, 4.2.2 and 4.4.0 in KRaft mode.

**How it showed.** Topics had three replicas, `min.insync.replicas=2`, `flush.messages=1` and no unclean elections, and producers used `acks=all`. On a machine that was starved of CPU, up to 430
acknowledged records of a partition vanished at once. No process had crashed, and no disk was lost. It happened about once in 20,000 changes of leader, with `replica.lag.time.max.ms=200` and
`broker.session.timeout.ms=450`. Delaying the brokers' traffic with the controller makes it happen at will, and the second bug then shows with a lag time of 30 s too.

**The cause.** In both bugs a leader raises its high watermark past a replica that the controller counts as in sync. If that replica is elected next, the others truncate their logs to match.

*1. A metadata record with an equal partition epoch wipes a pending ISR expansion.* Broker A leads, and C is out of sync.

1. A's AlterPartition request succeeds. A takes partition epoch 5 from the response, and has not yet replayed the metadata record of that change.
2. C catches up. A enters `PendingExpandIsr`, with C in its maximal ISR, and sends AlterPartition for epoch 5.
3. A replays the record of epoch 5. `makeLeader` skips only a record whose epoch is *less* than its own, so it calls `updateAssignmentAndIsr`, which sets a `CommittedPartitionState` without C.
4. The controller accepts the request, since epoch 5 is current, and C is in the ISR at epoch 6. A ignores the response, because its state is no longer the one that it proposed.
5. Until A replays epoch 6, it waits for C only while `shouldWaitForReplicaToJoinIsr` holds. That ends once C is `replica.lag.time.max.ms` behind, or at once if A's metadata shows C as fenced.
   A acknowledges records that C lacks. A is fenced, and C is elected.

*2. A leader that misses a term keeps its followers' offsets.* A leads in leader epoch 1, and B and C follow.

1. C has fetched up to offset 20, and B up to 10. The high watermark is 10.
2. B is elected in epoch 2, and C truncates to 10. B is fenced, and A is elected in epoch 3, with the ISR {A, C}.
3. A applies both changes in one metadata delta, so it never becomes a follower, and `isNewLeader` is false. `Replica.resetReplicaState` then keeps C's log end offset of 20.
4. `maybeIncrementLeaderHW` moves the high watermark to 20, and the waiting produce requests succeed. Only A has those records. A is fenced, and C is elected.

[LeaderBugs.java](../../tools/local/tests/LeaderBugs.java) shows both on one `Partition` of 4.2.2, in a few seconds and without a cluster: `java -cp 'libs/*' LeaderBugs.java EMPTY_FOLDER`.
It prints that a replica lacks 10 committed records in each case, and 0 with the fix.

**The fix.** Both changes are in `makeLeader`. [Mend.java](../../tools/local/src/mend/Mend.java) makes them in the bytecode. In Scala they would read:

```scala
val before = partitionState
val isKept = isLeader && before.isInflight &&
  partitionRegistration.partitionEpoch == partitionEpoch && partitionRegistration.leaderEpoch == leaderEpoch
updateAssignmentAndIsr(...)
if (isKept) partitionState = before
...
replica.resetReplicaState(currentTimeMs, leaderEpochStartOffset, /* isNewLeader */ true, isr.contains(replica.brokerId))
```

Ledgerline [mends](../../docs/how-to/patch-kafka.md) every broker that it starts, and no longer uses or recommends the short timeouts. To see which settings matter, we paused each of three brokers for up to 1 s,
about every 2.5 s, for 90 s. There were 60 partitions, and each row is one run. Shrinking ISRs were counted by polling a broker, so those are lower bounds.

| session, ms | lag time, ms | imbalance check, s | changes of leader | times that an ISR shrank |
| --- | --- | --- | --- | --- |
| 450 | 2,000 | 30 | 1,500 | 2,292 |
| 450 | 2,000 | 300 | 1,663 | 2,559 |
| 3,000 | 200 | 300 | 0 | 1,400 |
| 3,000 | 2,000 | 300 | 0 | 39 |

So the session drives the changes of leader, and either timeout drives the ISR. The imbalance check made no difference that one run could show. We chose the last row.

We also looked for a third bug, with mended 4.2.2 brokers on two busy cores, the same pauses, both short timeouts, and an imbalance check every 2 s. Every acknowledgement was checked against the log.
Three runs of 42 minutes in all lost none of 847,636 records in 60,012 changes of leader. In the first, four of six librdkafka producers stopped sending for good, while the other two went on.
In the second, no ISR grew for 150 s, while the machine's shared disk was overloaded. We explained neither for certain, and the third run, in memory, had neither.
That is weak evidence: an unmended control also lost none of 699,298 records in 33,845 changes of leader, so these pauses provoke the known bugs less than the first machine did.

One more way in was only reasoned, and is not mended. A follower's fetch is checked against the leader epoch when the log is read, and its offset is recorded later, outside that lock. A request thread that stalls
between the two for a whole term could record an offset from before a truncation.

**What it costs.** A dead or paused broker now stalls its partitions for about 3 s, where it was 0.4 to 0.9 s, and a slow follower for up to 3 s, where it was 0.3 s. Taking a broker to the sideline stalls its triple for as long. Those
figures follow from the settings, and were not measured. A returned broker gets its leaderships back within 300 s, where it was 30 s. Unmended brokers can still lose records, and no client can tell whether a broker is mended.

**Why unmended brokers stay a known issue.** The ledger is only a consumer there. A record that vanishes before a node has fetched it is known to nobody but its producer, and the log that is left is a valid one, with no gap.
Fetching above the high watermark would narrow that window while a node runs, but would run events that were never acknowledged. Refusing such brokers would stop every ledger on a stock or managed Kafka, even if a client could tell them apart.
The expected failure is `unmended_leader_loses_records`.

**The test.** `a_mended_leader_commits_no_record_that_an_in_sync_replica_lacks` in `tools/local/tests/servers.rs` runs that program on the mended and on the published jars.
`only_jars_of_a_known_checksum_are_mended` and `a_busy_moment_changes_no_leader_and_no_in_sync_replica_of_a_full_size_cluster` are beside it.

**The attack.** Both changes were read against 4.2.2's decompiled classes. A kept request ends with its answer or with the next record, and a broker reports a log only while it has no leader, so neither can keep an ISR from growing.
With fsyncs of 150 ms, brokers were a minute behind with the metadata and no ISR grew meanwhile, mended or not, and both were whole within a second of the disks' recovery. That fits the second run above.
The producers that stopped were not reproduced. Two others went on writing to the same partitions, and the mend keeps nothing for a connection or a producer, so we suspect the client.
The mend did not compile on a Java runtime without `ct.sym`, a file of the development kit. It no longer needs that, which was tried by hand on Java 25 and has no test.
