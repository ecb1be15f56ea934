# A successor began with a hole in its topics, or could not begin at all

**Who found them.** An independent test, by a model. It lost or damaged each file of an ended ledger's store in turn, and repeated the how-to guides on a successor.

## A lost segment was passed over

**How it showed.** The old store lacked one of three segments of native topics. `init --from-store` succeeded without a warning, and became the only heir, of the backups too.
`status` saw nothing wrong, but a consumer stopped for good after 262 of 807 records. The guide then says that the old store is no longer needed.

**The cause.** Starting over took a listing of the segments for the truth. A restore had been cured of that, but in the backup's own code.

**The fix.** Both now follow the checkpoint's links. Starting over refuses before it appoints an heir, so the backup can still take over. A plain refusal would leave a ledger
whose segment is gone for good with only its tables, so `--accept-missing-results` waives it. It costs one read of each index.

**The test.** `a_store_that_has_lost_a_segment_gets_no_successor_unless_that_is_accepted`.

## Its log servers could not change before the first start

**How it showed.** The nodes waited for `order-log apply`, which answered that the nodes must create the log. That struck every restored ledger too, so also a failover.

**The cause.** Any checkpoint after epoch 0 counted as proof that nodes had run, and a successor begins with one. Now only one after its first does.

**The test.** `a_successor_may_get_other_log_servers_before_its_first_start`.
