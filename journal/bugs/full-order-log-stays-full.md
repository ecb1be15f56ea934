# A full order log stopped the ledger for good

**How it showed.** A replica that restored onto a full disk, a resize that could not load, or a slow export let the log servers' disks fill. So did an
outage of the checkpoint store. Results did not resume once the cause was gone, even after a restart.

**The cause.** The log was trimmed to the oldest kept checkpoint, so a reader's pin held it back, though no reader needs it. And it was trimmed only after a
new checkpoint, which needs a batch, which a full disk refused.

**The fix.** Trimming goes by the third newest checkpoint, whatever is pinned. It runs at a replica's start and every 10 s as well, and a trim that fails
is repeated. A reserve for batches without events would not have been enough, since those are chained behind batches with events. So a lane's leader tells the nodes when
the lane lacks a majority with room. They then take no events or reads, and take a checkpoint every second. What they still append may use the
256 MiB that the servers keep free, down to 96 MiB.

**What it costs.** The log servers' protocol has a new version, so they and the nodes must be upgraded together. No file changes. A full log server leaves 64 MiB free, where it left 128.
Each node lists the manifests once more after a checkpoint, or every 10 s. If the batches under way exceed 160 MiB on one disk, the ledger
still waits for an operator to make room. That takes full, incompressible batches in seven lanes or more, and was not tried.

**The test.** `a_reader_of_an_old_checkpoint_keeps_that_checkpoint_but_not_the_order_log`, `the_order_log_is_trimmed_without_waiting_for_another_checkpoint`,
`while_the_order_log_is_full_events_and_reads_wait_and_checkpoints_go_on` and `a_client_hears_of_a_full_lane_and_can_use_its_reserve`.

**The attack.** An independent attempt broke the fix twice, and both are mended. With 16 lanes the ledger still waited for good, since a trim deletes only whole segments and no lane had filled one.
A server that is short of room now ends its segments early, at the cost of opening the copy twice (`trimming_frees_a_disk_that_is_full_though_no_segment_is`). And a corrupt third newest manifest
stopped every node at each start, as the trim read it (`a_corrupt_old_manifest_only_delays_the_trimming_of_the_order_log`). Both tests failed first.
`the_order_log_is_not_trimmed_while_the_checkpoint_store_is_damaged` is new too. A full log beside a damaged or split store waits until that is cured, which was only read.
