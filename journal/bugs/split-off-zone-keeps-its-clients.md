# A zone with most of the nodes kept its clients while it was split off

**Who found it.** An independent test of Kafka's clients, by a model, with the script
`split_off_zone_keeps_its_clients`.

**How it showed.** With two of three replicas in the zone, consumers got nothing for as long as the split lasted.

**The cause.** A node that heard most nodes never doubted itself. But the side that goes on is the one with the log
servers' quorum.

**The fix.** A node is sure only if it hears every replica of some shard, or if the ledger answers it. That alone caused
a new bug, which an independent test of the fix showed with `stall_closes_every_port_of_three_replicas`: with one
replica down, a stall closed every port, and a producer without idempotence repeated 84 of 590 events. So a node that
hears most nodes keeps such producers, and sends only its other clients away.

**What it costs.** With three replicas and one of every shard down, a stall of 1.6 s disconnects the other clients, as
it does with two replicas. In a zone that is split off, a producer without idempotence leaves only at its own timeout.

**The test.** `a_node_that_hears_most_nodes_closes_if_the_others_can_go_on_and_the_ledger_is_silent` and
`a_doubtful_node_keeps_only_the_producers_whose_retries_would_run_twice`.
