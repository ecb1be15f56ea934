# A lane waited for a node that was running

**How it showed.** On real processes. The log server of an idle ledger had restarted, a running node's deposition was damaged, and the only node of another shard restarted.
That node's lane took no events, and `status` said to start a node that ran.

**The cause.** A damaged deposition names no timeline, and nor does that of a twin that is killed as it starts. A node [wrote its own again](twin-stops-the-trimming.md) only if the store called it idle.

**The fix.** It also does so if the stored one lacks a timeline that it has named.

**What it costs.** Nothing. The wait can still last five seconds.

**The test.** The last step of `a_node_writes_again_what_a_twin_has_replaced_in_the_store`, which failed before.

**The attack.** Only by reading, which found nothing. A node that has been given up is left as it was, and twins name the same timelines, so they do not overwrite each other for ever.
