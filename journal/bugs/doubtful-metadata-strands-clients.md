# A node that was leaving or cut off made its clients forget the others

**Who found it.** An independent test of Kafka's clients, by a model, with the scripts
`resize_strands_clients_on_removed_nodes` and `split_zone_strands_its_clients`.

**How it showed.** After a plain resize, aiokafka producers dialled the removed nodes for ever. After a split, franz-go
producers waited up to 15 s.

**The cause.** Clients forget every broker that an answer leaves out. A node left out each peer that it did not hear,
and closed its own port a moment later.

**The fix.** A node still lists the peers that it misses, though not as leaders, until the ledger has shown that it
works without them. So does one that stops and hears nobody. A node that is being removed lists the next layout's nodes.

**What it costs.** On the side that goes on, a dead node stays among the brokers until the next epoch is done.

**The test.** `a_node_that_has_lost_a_peer_may_be_cut_off_until_the_ledger_answers_it` and
`a_fallback_is_listed_as_a_broker_and_leads_nothing`.
