# Clients saw two histories while the only witness was down

**How it showed.** The log servers came back on old disks, while the only node that remembered the lost batches was down. Its sibling went on after a second. Two clients were each told that the same 100
had paid them, and the ledger halted only when that node returned. By reading, an export did the same after 5 s without Kafka, or beside the folder of only one replica.

**The cause.** A witness's silence was taken for consent.

**The fix.** A replica writes a *deposition* to the checkpoint store before it reads a timeline, once it has checked that against its own notes. A lane that has resumed takes no batch while a replica
of any shard was last known to read another timeline of its own lanes. An alert names it. `order-log recover --without NODE` gives it up, until it runs again. (`runtime/src/log/order/replicas.rs`)

A node that stops cleanly, or is about to restore its tables, puts its notes in its deposition instead, and the others judge those. So neither maintenance nor a long restore holds a lane. Nor does a node that has never run, or any after
`--accept-data-loss`. A failover, or the restart of a minority, begins no timeline and waits for nobody. A replay needs each replica's folder or deposition, and Kafka unless `--accept-missing-results` is given.

A node that was cut off while a loss was halted and accepted is awaited in the same way. If it is given up, it checks the new timeline on its return, against what it has in memory.

We looked for a proof that would spare the wait for a node that crashed long ago (reasoned). A sibling that kept running, or a log server that did, may have been cut off while the others committed.
A lease in the store would do, but then an outage of the store would stop the ledger.

**What it costs.** If a node has crashed and a majority of log servers then restarts, the ledger waits for that node or for an operator. The same holds for a node that cannot reach the store. Each start of a replica makes about
ten small requests to the store, two of them writes. After a restart of the log servers, an export without Kafka needs a flag. Nodes of an earlier release have left no deposition, so the first resumption after an upgrade gives them one second, as before.

**The test.** `no_client_is_answered_from_a_restored_log_while_its_only_witness_is_down`, `a_whole_log_waits_for_a_dead_replica_until_that_returns_or_is_given_up`, `a_whole_log_does_not_wait_for_a_replica_that_has_stopped_cleanly`,
and for the export `without_kafka_a_copy_holds_every_acknowledged_event_unless_a_flag_names_the_risk`. Three tests of `witnesses.rs` restart the log while a node is away, and now give that node up. So does
the cluster simulation's operator, but only after a resumption, and only for a lost replica that an alert names.

**The attack.** With one node dead, an independent attempt restarted the log servers in turn, paused all of them for 8 s, replaced all of them, and made their fsyncs take up to 8 s. None of that began a timeline.
But the restart of one leader, beside fsyncs of a second, did, and [stopped the ledger](slow-election-waits-for-a-dead-node.md). By reading, no step of `chaos`, of the independent check or of `local` expects progress after a resumption
before it has started every node, the leaving ones included.

At first a lane waited only for the replicas of its own shard, and the independent check got a wrong answer out of that. With two shards, the only witness was paused, and the other shard's lane took new batches. On waking, the
witness sent its payloads of the lost epochs, and the histories mixed: two clients were answered for the same position, or the ledger halted because "replicas disagree", and `order-log recover` then refused the newer disks.
Now every lane that has resumed waits for all shards, each judged by its own lanes' timelines, which are asked for anew at each poll. Each replica deposes before it waits, so none waits for one that only waits.
No further node is waited for, since every epoch needed the witness's own lane anyway. But every waiting replica now polls every node's deposition, and waits until every lane has a leader.
The test is `the_lanes_of_every_shard_wait_for_the_only_witness_of_a_restored_log`.

A node's notes then still named only its own shard's lanes, which was [a bug of its own](old-lane-without-a-witness.md).

The wait itself breaks the earlier promise that results flow while each shard has a replica, and so fails the independent check's step `retire-lanes+sleepers+kill-logs`, which the usual check does not run. We found no sound way to narrow it: a sibling sees
the same after a plain restart as after a restore that lost what only the absent node had read. Two histories are worse than a wait, so the fix stays, and the wait is the expected failure `resumed_lane_waits_for_a_dead_node`.

**The second attack** was on the wait for every shard, and only by reading. It found no deadlock. `layout apply` creates new lanes before it proposes them, and a node stands down before it takes its part in a new layout.
An export waits for no node that one of its shards did not wait for before.
