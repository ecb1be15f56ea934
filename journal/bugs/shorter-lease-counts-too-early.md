# A shorter lease counted while a node still held the longer one

**Found by** an independent test of the operator's tools.

**How it showed.** A lease of 120 s was ended and one of 10 s begun, while a node could not reach its store. The fence waited 11 s, and two ledgers paid out the same wallet.

**The cause.** Any request for a lease counted as proof that its node was bound by the follower's terms.

**The fix.** A request names the backup and the length that its node holds. The lease is recorded only once all name the follower's.

**What it costs.** Nodes of the previous release name neither, so no new lease is recorded until all are upgraded. One that is recorded is renewed as before.

**Test.** `a_node_counts_as_bound_only_by_the_terms_that_it_has_read`.
