# When a peer failed, Kafka elected the sidelined broker

**How it showed.** A broker with a slow disk was sidelined, and another of its triple was killed. The slow one then led a third of the idle partitions, and the triple stood still for 22 to 29 s.

**The cause.** Kafka drops a follower only from partitions that take records, and elects the first replica that is in sync. A demotion moved the broker only where it was first, so elsewhere it could be second.
Its one thread for metadata then fsynced twice for each new leadership, before it followed the busy partitions' new leader.

**The fix.** Once a broker is claimed, it also goes last where it was second, with no election. That is recorded beforehand like every other step, and a restore puts the order back exactly.
It is left out for partitions that do not have three replicas, or that have another demoted broker.

**What remains, and why.** With one broker dead, `min.insync.replicas=2` makes every write wait for the slow one. It must catch up, and it also fsyncs for each partition that gets a new leader, before any write is acknowledged.
So the triple still stalls, for a time that depends on that disk, as it does with no sidelining at all. In an earlier trial, going last cut 14 s to 8 in one setting, and nothing in another.
The only ways round it are to acknowledge one copy, or to copy the partitions to a spare broker. Nothing is lost meanwhile, and other triples and posted events go on.

**What it costs.** A sideline takes two more steps before its throttles, and a restore two more. An older build does not know the new records, so restore every broker before going back to one.

**The test.** `a_sidelined_broker_is_last_in_line_for_every_partition_until_it_is_restored`. The tests of steps that are cut short, race or come late cover the new ones too.

**Failed runs.** The step was first left out, as 3 of 9 tests of sidelining failed with it on a starved machine. At a load of 300 to 700 on 32 cores, with fsyncs of a second, more of them did.
In each of the three whose message was kept, a healthy replica had dropped out of sync. In two, that was in partitions which the step does not touch. The third passed once its folders were in memory.
Each test that had failed passed later, with its folders in memory and a lower load. The whole suite was not run again.
Those tests need a machine to themselves, which `scripts/check.sh` gives them.

**The attack.** All tests of sidelining passed with the step, on a machine of their own. By reading, a nudge that is cut short beside a second demotion is undone too: the later demotion is rotated back first, and the record then gives the whole order.
