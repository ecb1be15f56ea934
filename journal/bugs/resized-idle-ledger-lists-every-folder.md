# An idle ledger asked its store more after each resize

**Who found it.** The cluster simulator: `simulate-cluster 53 --zones` at 07029435.

**How it showed.** Ten idle nodes and six log servers made 10.975 requests a second, against a bound of 10.45.

**The cause.** A resting patrol listed each folder that holds its slots, every 20 s. After two resizes that was 3.6
folders a node, and an idle ledger never merges them. A first guess, that all patrols began at once, was wrong. The
simulator's trace now shows reads of the store too, and counting those gave the cause.

**The fix.** With several folders, the patrol lists the one above them, once. It sees the same files as soon.

**What it costs.** That listing has the other shards' files too, so a large ledger's takes several pages.

**The test.** `results_flow_and_every_promise_holds_for_real_nodes_without_any_one_zone`, whose seed 53 failed without
the fix.
