# Many shards list less

**Problem.** With 64 shards of two, a usual second's p99 was 40 ms, and about every other second's was 150 or more. The S3 server
used five cores. After each checkpoint, every node listed all shards' parts and layers twice, to merge and to collect. Every uploader
also listed all parts to see whether it was the last, and again at each poll. That is work for the square of the shards.

One run each, of 85 s at 50,000 events/s with a million wallets, on a 32-core Xeon (Emerald Rapids) VM with the data in memory. These nodes
had little memory, and so a checkpoint every 4 s. The runs were not verified; [the benchmarks](runs/benchmarks-0.1.md#many-shards) have some that were.

| option | commit | the S3 server's CPU, s | p50 / p99, ms | parts at the end |
| --- | --- | --- | --- | --- |
| everybody lists, every time | `3015edb` | 447 | 38 / 198 | 384 |
| shards take turns to tidy, eight at a time | `d4f4007` | 545 | 37 / 244 | 1,035 |
| an uploader first tries five parts that may be missing | `990e6c3`, with the turns patched out | 382 | 37 / 194 | 384 |
| **both** | `990e6c3`, all but its form for few shards | **69** | **30 / 94** | 889 |
| a folder of parts for each shard | not built | | | |

Timed in turn on an EPYC VM with the data on its disk, three times each, the gain was smaller: the median fell from 85-95 ms to 58-67, and the p99 stayed
near 300 or above. What makes that tail there, we have not found.

**Choice.** Both. An uploader tries the shard that was late last time, and then its own neighbours. One missing part is as good an answer
as a listing. If it finds all five, it lists as before, so the argument that the last uploader sees every part is unchanged.

A folder for each shard would end the square altogether, but changes the archive's format, and completion would still have to look in every
folder. Beyond 128 shards more than eight tidy at once, as no shard may wait over 16 checkpoints. That size was not run.

**Wrong guess.** We had blamed the tidying alone, and taking turns made things *worse*. Parts then stay longer, so the uploaders' listings,
which we had not counted, were nearly three times as long. Either half, tried by itself, would have been thrown away.
