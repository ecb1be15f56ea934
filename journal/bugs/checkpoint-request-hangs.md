# `POST /v1/checkpoints` waited five minutes for another shard

**Who found it.** An independent test of the checkpoint store, by a model, with the script `checkpoint_request_hangs`.

**How it showed.** While another shard could not reach the store, the request got no answer for 300 s. With the store
paused, or the ledger stalled, it took 30 s. The reference promised 503 after 10 s.

**The cause.** It gave up early only if this node's own upload had already failed.

**The fix.** After 10 s the node lists the parts, and answers 503 with what the checkpoint waits for: the ledger, the
store or another shard. It waits on only while the store answers and its own shard's part is still being made. A flat
limit was rejected, because each repeat asks for a newer checkpoint, so a ledger whose checkpoints take over 10 s could
never be exported or resized.

**What it costs.** One listing every 2 s for a request that is older than 10 s.

**The test.** `a_request_for_a_checkpoint_is_told_which_shard_cannot_write_its_part`.
