# One batch that waited for its schema blocked a node's idempotent producers

**Found by** an independent test of clients, by a model. The script is `one_waiting_batch_blocks_every_idempotent_producer`.

**How it showed.** The registry was down, and a producer with `acks=0` sent one record with a new schema id. The node then took no idempotent producer's batch for minutes, for any partition. Release 0.2.0 did not do this.

**The cause.** A batch without a verdict for 2 s counted as a stall of the ledger, during which idempotent batches are held. So no verdict came that could end it. Other batches that lack a schema are put off within seconds, but one with `acks=0` would not be sent again, and so waits.

**The fix.** Only batches that want an answer count toward a stall. Epochs that do not finish count as before.

**What it costs.** It is on the path of produced batches. Each request looks at the waiting batches until one wants an answer, which is the first unless producers use `acks=0`. This was not measured.

**The test.** `a_batch_that_wants_no_answer_may_wait_for_its_schema_without_a_stall`.
