# When a peer fails, Kafka elects the sidelined broker

**How it showed.** A broker with a slow disk was sidelined, and another of its triple was killed. The slow one then led the idle partitions in which it was second, and the triple stood still for 22 to 29 s.

**The cause.** Kafka drops a follower only from partitions that take records, and elects the first replica that is in sync. A demotion moves the broker only where it is first.
Its one thread for metadata then fsyncs twice for each new leadership, before it follows the busy partitions' new leader.

**What was tried.** This is still open. One more recorded step put a claimed broker last where it was second, and a restore put the order back. No election comes with that step, so no leader epoch voids one that is late, and it has to be worked out anew as it is made.
Its own test and the test of racing actors passed. But in its only run, on a starved machine, 3 of 9 tests of sidelining failed. In two, a healthy replica had dropped out of sync, and in the third the sidelined one was back in sync.
Starvation would explain that, but it was not shown to, so the step was left out.

**What would remain.** With one broker dead, `min.insync.replicas=2` makes every write wait for the slow one. It must catch up, and take in each partition's new leader, before any write is acknowledged.
So the triple stalls for a time that depends on that disk, as it does with no sidelining at all. In an earlier trial, going last cut 14 s to 8 in one setting, and nothing in another.
The only ways round it are to acknowledge one copy, or to copy the partitions to a spare broker. Nothing is lost meanwhile, and other triples and posted events go on.

**The test.** The expected failure `sidelined_broker_is_elected`.
