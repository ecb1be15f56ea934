# Reviewing the fixes

## HTTP, security, idempotency keys, the clients and the checkers

**Read:** the HTTP server, the embedded ledger and the log server's process; the gateway; keys, seals, traces and clocks in `protocol` and `engine`; the changes to `security`, `mesh`, `support` and `config`; both clients; and `verify`,
the checks of `chaos`, and the changes to `bench`.

**Found and fixed:**

- [A few thousand strangers](bug-a-flood-of-strangers-silences-the-probes.md) could still have Kubernetes kill a node.
- [Busy readers](bug-busy-readers-hold-every-place.md) kept writers and probes out.
- [An embedded ledger that had lost its three folders](bug-emptied-embedded-ledger-starts-afresh.md) started empty.
- [`verify` trusted an old snapshot](bug-verify-trusts-an-old-snapshot.md), and [`chaos` did not check that `expired` is final](bug-chaos-passes-a-request-that-runs-after-expiring.md). On its own cluster, it also never required an answer to a request with a key.

**Held:**

- `expired` was final for all 819 requests in [five stagings](bug-expired-request-runs-later.md) with paused and killed processes. At 61cd04c, two of those stagings showed the bug 147 times.
- In eleven other mixes of old and missing parts, an embedded ledger's folder was refused or had every event, unless its log and checkpoints had both been put back from one backup. A keyed retry did not run on the successor of a final export.
- By reading: no 429 or 503 follows the sending of a request's events, so the clients' `NotApplied` is true. Seals and traces outlast a change of lanes and a start over.

**Still open:** [more wrong times than there are traces](bug-wrong-clock-refuses-right-times.md). We found no cure in bounded memory that does not let a late copy run twice.

**The sweep.** 1,000 new seeds of the cluster's simulator all passed on 9a852df, in 12 hours of simulated time: `700000..700600`, `710000..710200 --liveness` and `720000..720200 --change-lanes`.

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
