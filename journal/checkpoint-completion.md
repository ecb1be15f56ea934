# The manifest, not the log, marks a checkpoint complete

**Problem.** A checkpoint is usable only once every shard's part is durable. Something must record
that, and a starting node must be able to find it. The starting design put the record in the order
log. This decision was reasoned, not measured.

| option | for | against |
| --- | --- | --- |
| An entry in the order log | One order for everything; all replicas learn of it at the same epoch. | A node needs a checkpoint to know where to read the log, so it must look in the store anyway. The entry needs an author who has heard from every shard. When homes have stopped at their memory bound, the entry that would free the memory needs the epochs that have stopped. An export needs Kafka. |
| A coordinator writes a manifest | Simple. | It needs an election, and its loss delays checkpoints. |
| **Whoever sees all parts writes the manifest** | The store alone says what can be restored. Nothing is elected. Embedded and cluster are the same. | Nodes learn of completion at different times. It needs listings that show what was just written. |

**Choice.** The last. Each uploader lists the parts *after* creating its own, so the last to finish
sees them all. The manifest is a pure function of the parts, so it does not matter who writes it, or
how often. If that node dies first, any other's next poll finishes the job. Learning of completion
at different times is harmless: it decides only when memory and files may be freed, never a result.

The same shape creates a ledger. Starting tables are written under a random name, and one
conditional create of `ledger.json` adopts them. The first plan was to clear leftovers and then
write in place; on paper, a slow second `init` could then wipe the ledger that the first had just
finished.

**What a folder needs.** `object_store`'s `LocalFileSystem` does not fsync unless asked. With
`with_fsync` it syncs a file, links it, and then syncs the directory, so another process can see a
part whose name is not yet durable, and write a manifest that outlives it in a power cut. Readers
therefore sync a directory after listing it. A killed writer also leaves a `name#1` file that no
listing shows, which the collector sweeps. The order of syncs was checked by reading the library,
not by cutting power.
