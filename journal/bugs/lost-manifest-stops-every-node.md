# A lost manifest stopped every node

**Who found it.** An independent test of the checkpoint store, by a model, with the script
`lost_manifest_stops_every_node`.

**How it showed.** After the newest manifest was deleted, every node exited at its next checkpoint, and discarded its
tables at its next start. If a file of rows was lost too, those tables had been the only copy.

**The cause.** Only a corrupt manifest was made again. A lost one dropped out of the listing, so the checkpoint before
it passed for the newest.

**The fix.** `mend_manifests` completes every later checkpoint that has all its parts. A node calls it whenever the
store is behind what the node knows: at an upload, in a restore, when it reads files back, and before it writes a
salvaged base. It does nothing while the ledger is halted, since manifests are then deleted on purpose. A disk that is
still ahead of the store is discarded only if the store has every file that would replace it.

**What it costs.** Nothing while the store is whole.

**The test.** `the_next_checkpoint_makes_lost_manifests_again_as_they_were`,
`a_disk_that_has_the_only_copy_of_some_rows_is_kept_though_the_manifest_is_lost` and
`a_manifest_that_is_being_discarded_after_a_disagreement_is_not_made_again`.
