# Small damage to the checkpoint store was hidden, or made fatal

**How it showed.** With a base's index missing for one collection, the collector deleted the table's only base. A lost row file gave only warnings, while `status` called a restart safe, after
which no node started. One flipped bit in a delta stopped both replicas, though each held the tables whole.

**The cause.** The collector took files without an index for a dead writer's. Merges took every missing file for a collected one, and every corrupt one for a reason to stop.

**The fix.** Files without an index go only if their table can be restored without them. When a merge or a collection meets a missing or corrupt object, the node plans a restore
afresh, twice, to see whether the newest checkpoint needs it. If so, it records that under `damaged/`. Nodes then raise `checkpoint_store_damaged`, `status` calls no restart safe, and nothing is deleted or trimmed.
The shard's replicas copy the table from the engine or RocksDB, slot by slot, and lay the deltas since over that copy, which gives a new base. The record goes once a restore would succeed.

**What it costs.** One more listing for each collection. While the record stands, the order log and the store grow. A corrupt file is found only when it is read,
and a node that restarts before then may lose its copy. For three checkpoints after the repair, a restore from an old disk may still choose the damaged delta, and then needs an empty
folder; that was reasoned, not seen. Lost results and keys [came later](lost-keys-keep-nodes-down.md). A corrupt object that holds no needed rows gives only warnings.

**The test.** `a_base_whose_index_is_lost_or_emptied_keeps_its_files_until_that_is_put_back` in the suite `checkpoint_store`, and
`rows_that_the_checkpoint_store_loses_are_written_back_from_the_running_ledger` in `embedded`.

**The attack.** Both tests fail with their checks switched off. A lost base of a quiet ledger raised no alert, since no merge read it. Each node now checks every 20 s, or less often with over 8 shards, that the newest checkpoint has all its files.
That costs a few listings and a pin for each table, and is tested by `a_lost_base_that_no_merge_reads_raises_an_alert`. `a_table_in_rocksdb_is_written_back_to_a_store_that_has_lost_it`, in the suite `divergence`, now reaches the repair from RocksDB, which held.
A flipped bit in a large base still went unnoticed, which [has a file of its own](damaged-base-goes-unnoticed.md).
