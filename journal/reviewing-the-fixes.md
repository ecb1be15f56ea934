
## The brokers that we start

**Read:** `tools/local` with the mend, beside the decompiled controller and start of Kafka 4.2.2; the `local` and `kafka` commands; sidelining; what changed in `doctor` and `deploy/`.

**Found and fixed:**
[an empty controller's vote](bug-empty-controller-breaks-kafka.md), [`kafka lost-disk` electing a replica that is behind](bug-lost-disk-elects-a-stale-replica.md),
and [a broker that looks ready before it leads](bug-restarted-broker-refuses-writes.md). No page said how to upgrade, so [one now does](../docs/upgrading.md).

**Tried, and held:** a `local` cluster of `61cd04c`, with two shards, one broker and 12,000 events, started on the new binary, and `verify` passed. The README's embedded example and the demo work as written, on other ports and folders.

**Only reasoned:** the mended election holds if its winner fails again before the others are in sync, and for Kafka's own topics. A damaged index or a missing older segment shows to a node as a gap, which holds the partition.
After a crash, a complete replica whose last leader epoch is damaged wins the election, and the others copy that damage, so the partition is held or stalls. No record is lost by that.

**Still without a test:** that a nudge frees a stuck high watermark. Only its planning and its undoing have one.
