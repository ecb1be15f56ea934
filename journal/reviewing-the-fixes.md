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

## The brokers that we start

**Read:** `tools/local` with the mend, beside the decompiled controller and start of Kafka 4.2.2; the `local` and `kafka` commands; sidelining; what changed in `doctor` and `deploy/`.

**Found and fixed:**
[an empty controller's vote](bug-empty-controller-breaks-kafka.md), [`kafka lost-disk` electing a replica that is behind](bug-lost-disk-elects-a-stale-replica.md),
and [a broker that looks ready before it leads](bug-restarted-broker-refuses-writes.md). No page said how to upgrade, so [one now does](../docs/upgrading.md).

**Tried, and held:** a `local` cluster of `61cd04c`, with two shards, one broker and 12,000 events, started on the new binary, and `verify` passed. The README's embedded example and the demo work as written, on other ports and folders. So does its cluster, though a starved machine could not hold the rate.

**Only reasoned:** the mended election holds if its winner fails again before the others are in sync, and for Kafka's own topics. A damaged index or a missing older segment shows to a node as a gap, which holds the partition.
After a crash, a complete replica whose last leader epoch is damaged wins the election, and the others copy that damage, so the partition is held or stalls. No record is lost by that.

**Still without a test:** that a nudge frees a stuck high watermark. Only its planning and its undoing have one.
