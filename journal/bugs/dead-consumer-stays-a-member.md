# A consumer that died with its coordinator stayed a member

**Who found it.** An independent test of Kafka's clients, by a model.

**How it showed.** `/v1/groups` counted it for good (`dead_consumer_stays_a_member`).

**The cause.** Only loaded groups have session clocks, and only a client's request loaded one.

**The fix.** A coordinator adopts the groups that have members in the newest checkpoint, and gives those two sessions to
be heard. A client's request loads such a group anew. After a cut link, a node may adopt a group whose members are
healthy at another. So a coordinator that misses a node writes its groups every half session, which fences the adopter's
write.

**What it costs.** While a node is down, each group with members takes a write every half session, unless it commits
anyway.

**The test.** `members_that_die_with_their_coordinator_leave_though_nobody_asks_for_their_group` and
`a_node_that_is_cut_off_from_a_coordinator_evicts_none_of_its_members`.

**The attack.** After a cut in one direction, only the adopter missed a node, and it evicted healthy members
(`one_way_cut_evicts_healthy_consumers`). Each node's beat now says whether it misses one, and its peers then write their
groups too. The test is `a_node_learns_that_a_peer_misses_one_which_it_hears_itself`.
