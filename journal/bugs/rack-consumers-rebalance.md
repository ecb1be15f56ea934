# Java's consumers with a rack rebalanced at every failure

**Who found it.** An independent test of Kafka's clients, by a model.

**How it showed.** A group with `client.rack` rebalanced whenever a replica failed or returned
(`rack_consumers_rebalance_at_every_failure`).

**The cause.** Its leader rejoins when the racks of a partition's replicas change, and a broker that is not listed has
no rack.

**The fix.** For Java, a node that is down has a stand-in with its rack, another id and the answering node's address.
Listing the node itself would send requests for metadata to a silent machine.

**What it costs.** Java's tools show the stand-in's id as the offline replica.

**The test.** `java_sees_the_same_racks_while_a_replica_is_down_and_is_never_sent_there`.
