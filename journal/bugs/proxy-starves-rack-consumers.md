# Behind the proxy, a consumer with a rack got nothing after its node's pause

**Who found it.** An independent test of clients, by a model.

**How it showed.** A pause of 0.2 s cost the consumer 9 s, and a cut between the proxy and that node all of its length.

**The cause.** The sibling that served the node's port named the node as the nearer replica, so the consumer asked at the same port again.

**The fix.** The proxy leaves the rack out of a fetch that it sends to another node than the port's own. The consumer now waits 0.1 s.

**Its cost.** Such fetches are decoded and encoded again.

**The test.** `a_consumer_is_not_sent_to_its_rack_by_the_node_that_stands_in_for_that`.
