# Groups stood still while only the proxy could not reach their coordinator

**Who found it.** An independent test of clients, by a model.

**How it showed.** The link between the proxy and one node was cut. Producers went on through its sibling, but no consumer of that node's groups
could join or commit until the link returned.

**The cause.** The nodes choose a coordinator among those that they find up. The sibling that served its port answered `NOT_COORDINATOR`, and
named the same port again.

**The fix.** The proxy asks the sibling to relay such a connection, which that does for as long as it finds the coordinator up. The sibling
could have coordinated the group itself, but it would have fenced the members that come by other proxies, and they it.

**Its cost.** A second hop during the cut. It helps only if the nodes can reach each other's Kafka addresses.

**The test.** `a_group_reaches_its_coordinator_through_another_node_if_only_the_proxy_cannot`.
