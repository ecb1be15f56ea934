# A slow resize closed every Kafka port at once

**Who found it.** `no_event_is_lost_or_doubled_and_no_consumer_is_rewound_by_an_operator`, once, at a load of 120.

**How it showed.** Java's consumer read 18 results again. The nodes' logs show that all ports were closed for 0.9 s
during the resize. That client joins its group anew once it has lost every broker. Its own log was not kept, so that
link is inferred.

**The cause.** A node closed its port after restoring for 2 s, though in a reconfiguration all nodes restore at once.

**The fix.** In a reconfiguration it waits for 10 s, unless it sees a sibling that is fit.

**What it costs.** If one node's restore is much slower than its sibling's, its clients can wait 8 s longer.

**The test.** `a_slow_reconfiguration_sends_clients_away_only_once_a_sibling_can_take_them`.
