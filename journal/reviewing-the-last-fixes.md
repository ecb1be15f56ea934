# Reviewing the last fixes

## The engine, poison events, placements and stored forms

We read what changed since 9a852df in the engine and the protocol: receipts, placed keys in plans and slices, lost idempotency keys, and the queue's rewinding. The `api` crate had not changed.
We also read the poison command with its witnesses, and all of f947de0, which we then tried on a cluster that 61cd04c had made.

Found and fixed: [a build that nodes refuse could end an older ledger](bug-refused-build-ends-an-older-ledger.md), and passed `doctor`.

What held:

- By reading, a verdict that falls between a starting replica's two readings of the cases does no harm, as that replica holds the call and is replaced. A search for receipts alone loses no batch.
- By reading, an epoch with too many placed keys for a plan has them checked slice by slice, before any row is lent.
- On real processes, the hash of an older ledger's forms outlasted a resize, came back after damage, and stopped `init --from-store`.
- [Hung events on tracks](bug-poison-on-several-tracks.md) were all named, and [an expired request](bug-expired-request-runs-later.md) never ran later.

Left open after an attempt: [early Zstandard formats](bug-early-zstandard-holds-a-partition.md).
Two new seeds of the random programs, 8841 and 8842, ran 1.3 million events on two shards of two replicas, through five poison events, kills, wipes and a resize. The judge found no wrong answer.
