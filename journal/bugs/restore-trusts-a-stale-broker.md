# `kafka restore` said that no broker was sidelined, and left its records

**How it showed.** On a starved machine, two tests of sidelining found records of a demotion after `kafka restore` had succeeded. Their logs were not kept, so that this was their cause is reasoned.
With two brokers held up by slow disks, the command printed "No broker is sidelined" while the third showed the record.

**The cause.** The command read Kafka's settings from one broker, picked at random. A broker with a busy disk can be minutes behind with the cluster's metadata, and a sidelined one is likely to be.

**The fix.** It first asks every live broker for the records, and waits up to 5 s for them to agree. If they don't, it reads from one that has them all.

**What it costs.** Those 5 s while brokers disagree, and 2.8 s if a live one is silent. Kafka offers no read that is sure to be current, so the command can still miss a record that no broker which answers has heard of.
Repeating it, or any running node, then removes the record.

**The test.** `a_restore_does_not_go_by_a_broker_that_is_behind_with_the_clusters_metadata` in `tools/cli/tests/sidelining/steps.rs`.
