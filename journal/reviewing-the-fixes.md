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
