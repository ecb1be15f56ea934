# The sink followed the feed into another history

**Found by** an independent test of the connectors, by a model. The scripts are `sink_diverges_after_accepted_changes`, `sink_freezes_after_topics_replace` and `sink_crawls_through_a_replaced_topic`.

**How it showed.** After `results accept-changes`, the copy kept rows that the ledger lacked, and missed later ones. After `topics replace` the sink stood still, and a new one read the whole topic two records at a time.

**The cause.** Its progress held offsets, but not what they referred to.

**The fix.** Each cursor holds [the name of its history](../naming-histories.md). The sink loads a snapshot when a page has another name, or when its offset is refused or deleted. After a failover it also takes over the old ledger's copy. At first a drill's sink did so too (`drills_sink_takes_over_the_live_copy`). After a load it works its offsets out from the topic's origin, and skips in full pages.

**What it costs.** Every change of history is a full load, even if nothing was lost.

**Tests.** `embedded_readers_outlast_a_restore`, and the two that end in `readers_outlast_changes_of_history`.
