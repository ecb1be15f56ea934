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
||||||| e162d56

## The order log, its witnesses, and changes of layout

**Read.** The changes to the log servers and their client, apart from the wire format, all of `runtime/src/log`, the export's replay, and `order-log apply`, `order-log recover` and `layout apply`.
The commands, the reserve of a full disk, the relay past an unreachable leader and the embedded log's note of its end were only read. That found nothing.

**Fixed.** [One old lane gave two histories](bug-old-lane-without-a-witness.md), [a halted log was not replayed](bug-halted-log-is-not-replayed.md), and [new folders were not synced](bug-new-folders-were-not-synced.md).

**Tests that had never been seen to fail.** Each now has, with its guard switched off.

| test | guard |
| --- | --- |
| `a_whole_log_waits_for_a_dead_replica_until_that_returns_or_is_given_up` | the wait for a replica that was reading |
| `a_whole_log_does_not_wait_for_a_replica_that_has_stopped_cleanly` | not waiting for one that is idle |
| `a_lane_whose_founder_died_at_once_…` | either half of its fix |
| `a_node_that_slept_while_its_lane_was_retired_does_not_take_that_for_a_loss`, which is new | the look for a newer deal before a halt |
| `a_retired_lane_is_trimmed_to_its_last_batch`, which is new | the trimming of retired lanes |

**Still open: [the wait for a dead node](bug-dead-witness-allows-two-histories.md).** We worked out one way to narrow it, and did not build it. A sibling would append a record that names the silent node's deposition, and note its position in the store.
That node would have to depose anew before it read past the record, so a lane that still holds it need not wait. This helps only if the node died well before the log servers restarted. It needs a new kind of record, and somebody who decides that a node is silent.
It also bounds nothing for a node without lanes, which is now a witness too. And with three log servers that share a fate with the nodes, as in a power cut, the wait would stay.

**`more_servers_share_the_lanes_…` on a starved machine.** At a load average of 500 it failed 3 of 3 runs. Every lane kept committing, with one election in 4 to 20 s. But a lane returns to its first choice of leader only once
that has missed no heartbeat for five seconds, and by a timeout of 50 ms none ever had. That is the documented rule, and it costs only balance, so the test was asking for a quiet machine. It now sets an election timeout of 2 s, as no leader fails in it,
and asserts the same. It then passed 9 of 9 runs, at a load average of about 300. The old form was not run at that load.

## Replays that change results

We read the engine's digests, the nodes' files and uploads of them, the runs and gaps, `results accept-changes` and `tests/divergence`, and followed them through exports, changes of lanes, versions, state syncs and the embedded ledger.
The digest itself held: it covers outcomes, changed rows and reads, and the simulation finds it the same on every replica and in every replay.

Where it was kept did not hold. Beside the two known issues, reading found three more ways to an unchecked replay. None was staged.

- A node whose disk stalled for 250 ms, or failed a write, answered without its digest. After a kill, its folder still passed for whole.
- An export's replay published results and recorded no digest of them anywhere that lasted.
- A node forgot its oldest digests beyond 100,000, as in a long outage of the checkpoint store.

[Receipts in the order log](bug-replay-changes-results.md) replace all of that. One thing remains as it was: `results accept-changes` concerns each node's *next* start, so it should be run while the nodes are stopped.
