# One flipped bit in the newest manifest stopped every node for good

**How it showed.** It was found by reading, and then in a test. Each node exited at its next upload, and none started again. The error advised a backup, which never has a manifest that is seconds old.
A corrupt part of an unfinished checkpoint did the same.

**The cause.** Every upload and every start reads the newest manifest, and a corrupt object was fatal there.

**The fix.** A manifest follows from the one before it and from its parts, which are kept. So whoever finds the newest one unreadable makes it again, byte for byte. Epoch 0's comes from `genesis/`.
A shard that finds its own unfinished part corrupt uploads it again, and the other shards wait for that.

**What it costs.** A part's document also says whether it ends a configuration. Older builds ignore that, and a manifest whose parts they wrote is not made again. Deleting it has the ledger go on from the checkpoint before.

**The test.** `a_corrupt_newest_manifest_is_made_again_as_it_was` and `a_corrupt_part_of_an_unfinished_checkpoint_is_uploaded_again` in the suite `checkpoint_store`. Both failed before.

**The attack.** It was by reading, of a previous manifest that is only pinned, of lost parts, and of another format. None lets a wrong manifest be written.

**The second attack.** Bits were flipped in manifests, in a part's document and in the identity, under keyed load on two shards, with and without a kill of every node. One kind still kept all nodes from starting:
a flip in the digit of an older manifest's or a part's format, which no checksum covers. That passed for another release's store, and so got past everything that copes with damage.
Now only the identity says what format a store has, and any other document that claims another is corrupt. The test is `a_document_that_claims_another_format_than_its_ledgers_counts_as_damaged`, which failed before.
