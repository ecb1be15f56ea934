
## Storage

**Read:** `checkpoints`; the folders, exports and imports of `tables`; the label and opening of `state`, but not its cache, filters or resident tables; checkpointing, restoring, spills and answers in `runtime`; and `init`, `snapshot export`, `status` and starting over.

**Tried:** a cluster of two shards without Kafka, after a resize, was killed with keyed requests answered. One object of each of 18 kinds was then deleted or cut in half, and the cluster was started and asked again. No answer was wrong, and no request ran twice.
Without a needed file or index of rows, `ledger.json` or the configuration's proposal, or with `order-log.json` cut, the nodes refused to start and named the object. A backup cures that, and going back by `disputed/` was seen to cure a lost file of rows, keys or results of the newest checkpoint.
The objects that only Kafka's side writes, and commands that are killed at each step, were only read.

**Found:** [an export that lacked events](bug-export-misses-events-without-the-log-mark.md), [a verdict without a trial](bug-new-case-inherits-a-verdict.md), [a corrupt manifest](bug-corrupt-manifest-stops-every-node.md),
[corrupt old objects](bug-corrupt-old-object-is-in-the-way.md), [a lost identity](bug-lost-identity-goes-unnoticed.md) and [a request without an answer](bug-checkpoint-request-gets-no-answer.md).

**Held, by reading:** every deletion by `init`, `doctor`, `generate`, an export or the collector goes by a name or a record that proves it the ledger's own, and each command can be repeated after any step.

**Left alone as harmless:** `marks/` gains one small document for each lane that a reconfiguration deals anew, and a later deal reads them all. The S3 server of `local` deletes its unfinished uploads at every start. Those of another S3Proxy are never read.

**A guard that had no test:** `a_node_asks_for_a_checkpoint_well_before_what_is_unsaved_reaches_its_bound` in the suite `outages`.
