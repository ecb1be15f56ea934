# Source batches that expand enormously

Brokers limit only a batch's compressed size. The [independent check](../checks/independent) sent one zstd record of 300 MB, a few
kilobytes on the wire. It passed our bound of 256 MiB on a decompressed batch, and stopped both
replicas of its home. The options below were reasoned, not measured.

| option | verdict |
| --- | --- |
| Raise the bound | A batch can hold tens of gigabytes, so any bound can be passed. |
| Skip such a batch | Its other events would get no result. |
| Read it as a stream, from its start for each 16 MiB that the engine takes | Bounded in memory, but quadratic in time. |
| **Read it as a stream, and put the decoder aside between pieces** | Chosen. |

Batches of up to 16 MiB are still decompressed at once and read in place. In a larger one, a value
over 16 MiB is only counted, and its event is rejected as `too_large`. A reader keeps eight half-read
batches; with more at once it is slower, and still right. Snappy has no streams within a block, but a
block grows at most 22-fold.

[odd-batches](odd-batches.md) later made every compressed batch a stream, and moved the long ones to another thread.
