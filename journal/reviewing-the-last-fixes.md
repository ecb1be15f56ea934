# Reviewing the last fixes

## The engine, poison events, placements and stored forms

We read what changed since 9a852df in the engine and the protocol: receipts, placed keys in plans and slices, lost idempotency keys, and the queue's rewinding. The `api` crate had not changed.
We also read the poison command with its witnesses, and all of f947de0, which we then tried on a cluster that 61cd04c had made.

Found and fixed: [a build that nodes refuse could end an older ledger](bugs/refused-build-ends-an-older-ledger.md), and passed `doctor`.

What held:

- By reading, a verdict that falls between a starting replica's two readings of the cases does no harm, as that replica holds the call and is replaced. A search for receipts alone loses no batch.
- By reading, an epoch with too many placed keys for a plan has them checked slice by slice, before any row is lent.
- On real processes, the hash of an older ledger's forms outlasted a resize, came back after damage, and stopped `init --from-store`.
- [Hung events on tracks](bugs/poison-on-several-tracks.md) were all named, and [an expired request](bugs/expired-request-runs-later.md) never ran later.

Left open after an attempt: [early Zstandard formats](bugs/early-zstandard-holds-a-partition.md).
Two new seeds of the random programs, 8841 and 8842, ran 1.3 million events on two shards of two replicas, through five poison events, kills, wipes and a resize. The judge found no wrong answer.

## Sources, brokers, checkpoints, memory, `init` and HTTP

**Read.** All that changed from `9a852df` to `8a69512` in the reader of sources and its rewinding, the mend, `kafka lost-disk`, sidelining's line, manifests, parts, spares and piled-up deltas, spills, `init`, the embedded folder, and the HTTP server's places and pools.

**Found and fixed.**

- [Two damaged leader epochs ran events twice](bugs/two-damaged-leader-epochs-ran-events-twice.md). That was thought incurable, but is so only for unsynced sources.
- [`kafka lost-disk` elected a shorter copy](bugs/lost-disk-elects-a-stale-replica.md) by a leader epoch that had not begun. The controller had been mended against that, and the command had not.
- [A flipped digit of a document's format](bugs/corrupt-manifest-stops-every-node.md) kept every node from starting.

**Held on real processes.** Two shards of two nodes went on under keyed load after a flipped bit in the newest, the middle or the oldest manifest, and put a corrupt identity back within 20 s.

**Held by reading only.** An `init` that loses a race deletes nothing of the winner's, and checks what a repeat checks. A healthy log always ends in an epoch before that of a leaderless partition, so the election passes over none.
No healthy batch has an epoch below -1. Readers of spilled rows hold no lock while they let pages go. `order-log.end` is never there before the identity. Only a connection that has shown no valid token is dropped in a flood.

**The other open losses.** No fix is left that would spare a healthy ledger, as the files on [unmended leaders](bugs/kafka-loses-acknowledged-records.md), [unmended elections](bugs/empty-broker-erases-a-source.md),
[the skipped marker](bugs/aborted-events-ran-on-users-brokers.md) and [an older ledger's first start](bugs/older-ledger-misreads-rows.md) now say.

## The order log: receipts, witnesses and the salvage

**Read:** receipts in `protocol` and `engine`, and what their digests cover; all of `runtime/src/log` but the changes of log servers and the embedded log's files; depositions, losses and waivers in `checkpoints`; a node's start and stop; and the export's replay.

**Found and fixed:**

- [A node on an empty disk erased its own deposition](bugs/empty-disk-erases-its-deposition.md), so answered events were lost in silence though the store had held the proof.
- [The export of a halted ledger forgot a verdict](bugs/salvage-forgets-a-verdict.md) on its last batch.
- [A lane waited for a node that was running](bugs/lane-waits-for-a-running-node.md), and [a replay could miss its lane's end](bugs/replay-misses-the-lanes-end.md).

**Held:**

- A ledger with three locations went from three lanes to one and to four, accepted changed results, and was halted by old disks. Its export held exactly the 171 transfers from before the backup, and no byte of the store changed.
- In a trace of system calls, a node synced the name of every folder that it made.
- By reading: no receipt is written beyond a configuration's end, or into a timeline that has not been checked. Trimming never takes the receipt of a batch that it keeps. Receipts may use a full log's reserve, and a repeat does not grow a queue.

The test of [the waiver](bugs/waiver-outlives-its-start.md) was seen to fail without its fix, and the salvage's early end and a node's folder sync now have tests that did so too.
`a_nodes_disk_halts_a_restored_log_and_nothing_is_lost_once_the_newer_disks_are_back` now stops the nodes before it copies the newer disks. By our reading, a late second receipt could have failed it on a busy machine.

## The documents, the sweeps and the full check

**Followed by hand.** [A cluster on one machine](../docs/tutorials/local-cluster.md): a start, a wiped node, log server, broker and controller with a paused node, a resize under load, a moved folder, `verify` and `doctor`.
Also `kafka mend` on the three versions, with its two refusals. All did as written.

**The sweeps.** Each had 5,000 new seeds of the engine's simulation, in the same seven modes as before, and 1,000 of the cluster's in three. No seed failed.

| commit | the engine | the cluster |
| --- | --- | --- |
| 8a69512 | 400000 to 404999 | from 800000, 810000 and 820000 |
| 44b72c3 | 500000 to 504999 | from 600000, 610000 and 620000 |
| 2cfde86 | 550000 to 554999 | 600 seeds from 1600000; the rest were stopped for a newer build |
| 4e91db1 | 560000 to 564999 | from 1700000, 1710000 and 1720000 |

**The full check** then failed once, on [a real wrong answer](bugs/hotfix-answers-before-its-check.md) that these sweeps had not shown. It is fixed.
