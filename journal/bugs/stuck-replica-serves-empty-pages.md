# A stuck replica said that an output had no more records

**Found by** independent tests of the core and of the connectors, by models. The scripts are `cut_off_node_freezes_the_sink`, `healthy_node_relays_outputs_to_a_stuck_replica` and `reading_an_output_waits_a_minute_for_the_store`.

**How it showed.** A replica that was cut off answered with 200 and an empty page. Healthy nodes relayed that, and the sink stood still without a warning. With a silent store, a read of old records took a minute to fail.

**The cause.** A replica took its own end for the partition's, and no read had a deadline.

**The fix.** Before it gives an empty page, a replica orders a read of no rows, and waits until it has done that epoch. A page that reaches its end waits likewise, unless the replica was level within the last second, but is served after 3 s in any case. A relaying node asks the sibling too after 2 s. A read ends after 12 to 15 s.

**What it costs.** An empty page takes an epoch, which concurrent readers share. So an idle ledger whose outputs are polled keeps running epochs and taking checkpoints. While the ledger is stalled, a reader at the end gets 503.

**Tests.** `native_readers_outlast_changes_of_history` and `a_silent_holder_is_overtaken_by_its_sibling`.
