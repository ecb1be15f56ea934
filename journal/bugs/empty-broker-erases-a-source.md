# One empty broker disk erased a whole source

**How it showed.** Three brokers in sync went down within a second, and the last came back with an empty disk, through `local broker`. None of 48 acknowledged events ran, and no alert
was raised. Beside a sidelined broker, one crash and one lost disk did the same. The guard that the docs prescribed could not be installed, since `kafka lost-disk` failed on a new cluster
and for a broker without partitions.

**The cause.** Once every eligible replica has crashed and returned, Kafka elects the last leader without looking at its log. The others cut their logs to match.

**The fix.** The guard is inside the Kafka that we start, so no launcher and no operator can forget it. [The mend](../../docs/how-to/patch-kafka.md) has each broker report its logs, and the
controller elect the best. Kafka already has the code to list the replicas that were complete (KIP-966's last known eligible replicas), switched off. The mend switches it on, and adds the comparison.
Users install it with `kafka mend`. For brokers that they cannot mend, `deploy/kafka/start-broker.sh` runs `kafka lost-disk`, which now succeeds before `init` and for an added broker.
The files in `deploy/` no longer set `dedicated`, and `doctor` warns if eligible leader replicas are off.

We did not have `local broker` run `kafka lost-disk`. It knows neither the ledger's configuration nor the other brokers' addresses, and that would not have cured [a damaged disk](damaged-broker-erases-a-source.md).

**What it costs.** After all of a partition's in-sync replicas have stopped, it waits for both that were complete, where Kafka waited for one. With `min.insync.replicas=2` it took no writes before that anyway.
If the third stays down it waits 20 s more, and a partition that has lost all its records on both waits for the third or for an operator. Kafka 3.9 keeps no such list, so there `local up` and the script guard a broker,
and `local broker` refuses an empty folder unless it is told `--empty-disk-is-safe`. It cannot tell a new cluster by itself, so a first start needs that too. An old or damaged disk is not guarded on 3.9.

**Why unmended brokers stay a known issue.** Their controller elects the bad disk as soon as it registers, and the good copies are cut a moment later. No client takes part in that, and no node need be running.
Only whoever starts the broker can step in, as the script does for an empty disk. An old or damaged one looks sound to a launcher that sees only its own machine. The expected failure is `unmended_kafka_elects_a_bad_disk`.

**The test.** `an_empty_broker_is_not_elected_and_neither_is_one_that_was_behind` in `crates/kafka/tests/brokers/bad_disks.rs`,
`mended_brokers_lose_no_acknowledged_event_though_the_empty_one_is_simply_started` in `tools/cli/tests/sidelining/lost_disk.rs`, `tools/cli/tests/deployment/guard.rs`,
and `a_lone_broker_of_kafka_3_9_does_not_start_on_an_empty_disk_unless_told_that_it_may`.

**The attack.** The first trials lose nothing, and neither do rolling restarts. With one broker gone for good, `kafka lost-disk` had the other two serve again within seconds.
The attack found [three ways in which partitions stayed without a leader](mended-partitions-stay-leaderless.md). `checks/known-bugs` now shows the loss on unmended brokers.

**The attack on the guard for 3.9.** Its test fails with the guard switched off. On the default Kafka, `local broker` still starts on an empty folder with the flags that `scripts/machines.sh` passes.
