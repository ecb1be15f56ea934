# `POST /v1/checkpoints` waited five minutes for another shard

**Who found it.** An independent test of the checkpoint store, by a model, with the script `checkpoint_request_hangs`.

**How it showed.** While another shard could not reach the store, the request got no answer for 300 s. With the store
paused, or the ledger stalled, it took 30 s. The reference promised 503 after 10 s.

**The cause.** It gave up early only if this node's own upload had already failed.

**The fix.** One deadline bounds the whole request. In its last 2 s the node lists the parts, so that the 503 says what
the checkpoint waits for: the ledger, the store or a shard.

Each repeat asks for a newer checkpoint, so with 10 s alone a slow ledger could never be exported or resized. A first
fix therefore waited on while the node's own shard was writing, and the reference was changed to say so. That weakened
the promise. Now a caller that wants to wait says so with `wait_ms`, and our commands do. Answering a repeat with the
first request's checkpoint was rejected: it may come from another client, which has seen later results.

**What it costs.** One listing for a request that is about to give up. A script that relied on the undocumented 300 s
must pass `wait_ms`.

**The test.** `a_request_for_a_checkpoint_is_told_which_shard_cannot_write_its_part`, and
`a_request_for_a_checkpoint_waits_only_as_long_as_it_says_for_the_nodes_own_part`, which got no answer in 120 s with
only the first fix.
