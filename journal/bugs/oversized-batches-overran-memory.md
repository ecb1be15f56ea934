# Oversized batches overran a node's memory, at every start

**Found by** an independent test of limits and guards, by a model. The scripts are
`largest_batches_overrun_memory_at_every_start`, `wide_output_is_never_spilled` and
`emitted_records_overrun_their_holders_memory`.

**How it showed.** With `memory_mib = 512`, each of these took a node past a container's limit of 768 MiB. The batches
were in the order log by then, so the node died again in its replay.

| input | peak before | peak after |
| --- | --- | --- |
| a batch of 200,000 tiny records for each of 24 partitions | 1,050 MiB | 232 MiB |
| 1 GB emitted in one epoch, to an output with 64 partitions | 1,196 MiB | 263 MiB |
| 1.2 GB emitted in one epoch, to a partition on another shard | 756 to 1,010 MiB | 327 MiB |

**Cause.** The budget gives each batch a share, and the sequencer aims below it. But it never splits a producer's batch,
and cannot foresee what events emit. Each later stage had its own idea of "too large": over 512 bytes for each result,
over 16 MiB in a payload, over 32 MiB in an epoch. Many small results passed the first test, and slices of 8 MiB the
second. What passed the third was cut into pieces that were each too small for a file. A batch's packed events and its
rejections were never spilled. And eight jobs could each work on such a batch at once.

**Fix.** One rule: whatever a batch has beyond its share goes to the spill, which keeps a thirty-second of the memory and
puts the rest on disk. That covers packed events, ids and rejections, copies of records, outcomes, results and emitted
records, both where they are made and where they arrive. Small pieces are spilled together. Jobs on oversized batches run
on their own threads, one for each 512 MiB. An epoch that is too large to be planned no longer has its groups found.
[The decision](../one-memory-budget.md) has the other options.

Listing every queue showed one more escape. Backpressure stops only new batches, so a replay after a long outage of the
checkpoint store kept the results of every checkpoint that it had passed and not yet uploaded. It now waits for the uploads.

These runs checked the rule at 512 MiB. Each figure is the highest anonymous memory of any node.

| input | peak |
| --- | --- |
| the first case, logged by the release before and replayed by this one | 234 MiB |
| 180,000 valid transfers in each of 24 lanes of one shard, twice | 284 MiB |
| 4.8 million dead letters, on two shards | 252 MiB |
| batches of 100,000 changes, to a feed with schemas and 64 partitions | 269 MiB |

**Cost.** A batch within its share pays a few comparisons. On a node of 512 MiB with eight lanes the share is 512 KiB, so
producers' batches of over about 3,000 events may now go through the local disk. The metric of the largest group counts
an unplanned epoch as one group. No result and no stored format changes.

**Tests.** `crates/engine/tests/lone_replica/spills.rs`.
