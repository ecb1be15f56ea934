# Reviewing the fixes

## HTTP, security, idempotency keys, the clients and the checkers

**Read:** the HTTP server, the embedded ledger and the log server's process; the gateway; keys, seals, traces and clocks in `protocol` and `engine`; the changes to `security`, `mesh`, `support` and `config`; both clients; and `verify`,
the checks of `chaos`, and the changes to `bench`.

**Found and fixed:**

- [A few thousand strangers](bugs/a-flood-of-strangers-silences-the-probes.md) could still have Kubernetes kill a node.
- [Busy readers](bugs/busy-readers-hold-every-place.md) kept writers and probes out.
- [An embedded ledger that had lost its three folders](bugs/emptied-embedded-ledger-starts-afresh.md) started empty.
- [`verify` trusted an old snapshot](bugs/verify-trusts-an-old-snapshot.md), and [`chaos` did not check that `expired` is final](bugs/chaos-passes-a-request-that-runs-after-expiring.md). On its own cluster, it also never required an answer to a request with a key.

**Held:**

- `expired` was final for all 819 requests in [five stagings](bugs/expired-request-runs-later.md) with paused and killed processes. At 61cd04c, two of those stagings showed the bug 147 times.
- In eleven other mixes of old and missing parts, an embedded ledger's folder was refused or had every event, unless its log and checkpoints had both been put back from one backup. A keyed retry did not run on the successor of a final export.
- By reading: no 429 or 503 follows the sending of a request's events, so the clients' `NotApplied` is true. Seals and traces outlast a change of lanes and a start over.

**Still open:** [more wrong times than there are traces](bugs/wrong-clock-refuses-right-times.md). We found no cure in bounded memory that does not let a late copy run twice.

**The sweep.** 1,000 new seeds of the cluster's simulator all passed on 9a852df, in 12 hours of simulated time: `700000..700600`, `710000..710200 --liveness` and `720000..720200 --change-lanes`.

## Storage

**Read:** `checkpoints`; the folders, exports and imports of `tables`; the label and opening of `state`, but not its cache, filters or resident tables; checkpointing, restoring, spills and answers in `runtime`; and `init`, `snapshot export`, `status` and starting over.

**Tried:** a cluster of two shards without Kafka, after a resize, was killed with keyed requests answered. One object of each of 18 kinds was then deleted or cut in half, and the cluster was started and asked again. No answer was wrong, and no request ran twice.
Without a needed file or index of rows, `ledger.json` or the configuration's proposal, or with `order-log.json` cut, the nodes refused to start and named the object. A backup cures that, and going back by `disputed/` was seen to cure a lost file of rows, keys or results of the newest checkpoint.
The objects that only Kafka's side writes, and commands that are killed at each step, were only read.

**Found:** [an export that lacked events](bugs/export-misses-events-without-the-log-mark.md), [a verdict without a trial](bugs/new-case-inherits-a-verdict.md), [a corrupt manifest](bugs/corrupt-manifest-stops-every-node.md),
[corrupt old objects](bugs/corrupt-old-object-is-in-the-way.md), [a lost identity](bugs/lost-identity-goes-unnoticed.md) and [a request without an answer](bugs/checkpoint-request-gets-no-answer.md).

**Held, by reading:** every deletion by `init`, `doctor`, `generate`, an export or the collector goes by a name or a record that proves it the ledger's own, and each command can be repeated after any step.

**Left alone as harmless:** `marks/` gains one small document for each lane that a reconfiguration deals anew, and a later deal reads them all. The S3 server of `local` deletes its unfinished uploads at every start. Those of another S3Proxy are never read.

**A guard that had no test:** `a_node_asks_for_a_checkpoint_well_before_what_is_unsaved_reaches_its_bound` in the suite `outages`.

## The order log, its witnesses, and changes of layout

**Read.** The changes to the log servers and their client, apart from the wire format, all of `runtime/src/log`, the export's replay, and `order-log apply`, `order-log recover` and `layout apply`.
The commands, the reserve of a full disk, the relay past an unreachable leader and the embedded log's note of its end were only read. That found nothing.

**Fixed.** [One old lane gave two histories](bugs/old-lane-without-a-witness.md), [a halted log was not replayed](bugs/halted-log-is-not-replayed.md), and [new folders were not synced](bugs/new-folders-were-not-synced.md).

**Tests that had never been seen to fail.** Each now has, with its guard switched off.

| test | guard |
| --- | --- |
| `a_whole_log_waits_for_a_dead_replica_until_that_returns_or_is_given_up` | the wait for a replica that was reading |
| `a_whole_log_does_not_wait_for_a_replica_that_has_stopped_cleanly` | not waiting for one that is idle |
| `a_lane_whose_founder_died_at_once_…` | either half of its fix |
| `a_node_that_slept_while_its_lane_was_retired_does_not_take_that_for_a_loss`, which is new | the look for a newer deal before a halt |
| `a_retired_lane_is_trimmed_to_its_last_batch`, which is new | the trimming of retired lanes |

**Still open: [the wait for a dead node](bugs/dead-witness-allows-two-histories.md).** We worked out one way to narrow it, and did not build it. A sibling would append a record that names the silent node's deposition, and note its position in the store.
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

[Receipts in the order log](bugs/replay-changes-results.md) replace all of that. One thing remains as it was: `results accept-changes` concerns each node's *next* start, so it should be run while the nodes are stopped.
## The ledger's side of Kafka

**Read:** the source reader with its landmarks, trails and checks of transactions, the engine's queue and the batch format, the publisher and its link to the brokers, the audit of topics, and `topics replace`, `results release` and `skip-input`.

**Found.** The guards against a damaged leader epoch each knew one shape of trail. [Five more ways](bugs/high-leader-epoch-ran-an-event-twice.md) got past them, and one of those lost an event. The
[hold on a healthy copy](bugs/high-leader-epoch-held-a-healthy-copy.md) is fixed too. By reading, a replica could also order records that its sibling had passed with `skip-input`, if a later leader wrote them and its own copy was whole. The same fix covers that.

**What held, by reading.** A trail survives a replay, and `topics replace` clears it. A position or a batch of the earlier release has none, and gains one with the next record. Nothing was found in the publisher or the commands.

**Tests that had not been seen to fail.** Each of these now failed with its guard taken out: `a_position_alone_shows_a_restore_…` and `an_earlier_leaders_records_that_resurface_…` without the check of the trail,
`a_reader_that_is_ahead_in_another_log_…` without the reader's comparison of trails, `the_order_log_carries_a_positions_trail_…` without the engine's, and `a_last_batch_whose_leader_epoch_is_damaged_…` without the cutter's.

**Guards with no test.** The default of 12 minutes now has one. The look at the leaders after empty fetches has none, as it changes only how soon a client asks, and a test of that would assert a speed.
Nor has sidelining's switch away from a stale broker.
## The engine, upgrades, placements and poison events

We read what had changed in `engine`, `api` and `protocol`, all of the code for poison events, and the checks of `version activate`. We compared it with command-5, build-2, stall-5, memory-1 and small-3's ledger time.

Found and fixed:

- [`poison reject` overlooked earlier answers](bugs/answered-event-rejected-as-poison.md) in four ways. One was known, and another was reproduced on real processes.
- [The check of placements](bugs/edited-placement-hides-rows.md) left out the later keys of a huge epoch, and all keys that are only read.
- [A build that left the earlier version out](bugs/upgrade-misreads-rows.md) skipped the comparison of the rows that had come during the switch.
- [A ledger that 61cd04c made](bugs/older-ledger-misreads-rows.md) had no hash of its stored forms. Its first build is still trusted.
- [A check of the simulation](bugs/idle-checkpoint-fails-a-seed.md) failed a healthy run.

What held:

- **A rare key that is stored during `version activate`,** with an edited `placed_by`. On two shards of two replicas, every node stopped before the new version ran, and named the table. With the edit undone they started, the waiting command finished,
  the row was there, and a retry got its first answer. Stopping is right, since the old configuration has ended and the new version would miss the row. `a_version_does_not_begin_if_it_moves_a_key_that_came_during_its_activation` shows the same on an embedded ledger.
- **An executor that borrows no row** waits for earlier plans. `an_event_without_rows_does_not_run_before_its_configuration_is_known_to_last` fails if either half of that guard is taken out.
- By reading only: the bound on hand-overs between tracks, their giving way to a serial run at a held call, the trial's control, the ledger's time in a stall, and the hold for a leader that sends its reader back.
- **Seeds 300000 to 304999** of the engine's simulation, with the new check of placements: 2,000 plain, 750 with reconfigurations, 750 with changes of lanes, 500 with expiry, 500 for liveness, 250 with a wrong clock,
  and 250 with liveness, lanes and expiry together. Only 303955 failed, by the wrong check above. Seeds 200000 to 200999 had passed before that change.

Left as it is:

- `columns/form.rs`, `trace.rs` and `read.rs` look alike only in the signatures that Serde's traits demand. Their bodies differ, and ledgers keep hashes of what the first two find, so we did not fold them.

## The brokers that we start

**Read:** `tools/local` with the mend, beside the decompiled controller and start of Kafka 4.2.2; the `local` and `kafka` commands; sidelining; what changed in `doctor` and `deploy/`.

**Found and fixed:**
[an empty controller's vote](bugs/empty-controller-breaks-kafka.md), [`kafka lost-disk` electing a replica that is behind](bugs/lost-disk-elects-a-stale-replica.md),
and [a broker that looks ready before it leads](bugs/restarted-broker-refuses-writes.md). No page said how to upgrade, so [one now does](../docs/how-to/upgrade.md).

**Tried, and held:** a `local` cluster of `61cd04c`, with two shards, one broker and 12,000 events, started on the new binary, and `verify` passed. The README's embedded example and the demo work as written, on other ports and folders. So does its cluster, though a starved machine could not hold the rate.

**Only reasoned:** the mended election holds if its winner fails again before the others are in sync, and for Kafka's own topics. A damaged index or a missing older segment shows to a node as a gap, which holds the partition.
After a crash, a complete replica whose last leader epoch is damaged wins the election, and the others copy that damage, so the partition is held or stalls. No record is lost by that.

**Still without a test:** that a nudge frees a stuck high watermark. Only its planning and its undoing have one.
