# One flipped bit, or one old disk, erased a source on all three brokers

**How it showed.** All brokers crashed, and the last had a flipped bit in its first batch, or a folder from a backup. After `local up`, all three copies were 0 bytes long, and none of 100 acknowledged events had a result.

**The cause.** A broker cuts its log at the first bad batch when it recovers. Kafka then elected it as the last leader, and the others followed. Our guard looked only for an empty folder.
While testing the fix we found the same loss after a clean stop, if a partition's folder is deleted meanwhile.

**The fix.** [The mended controller](../../docs/how-to/patch-kafka.md) trusts no broker that has restarted, cleanly or not. It compares the logs of the replicas that were complete, and takes the one with the latest leader epoch and the greatest end.
A replica that was out of sync wins only if it contains that log. Its epoch alone proves nothing: it may have led for a moment, and lack records that a later leader committed without writing any of its own.

**What it costs.** The same as for [an empty disk](empty-broker-erases-a-source.md). Kafka's metrics count such an election as unclean, now also after a clean restart of a whole cluster.
Damage in a segment that Kafka does not check at start stays in that one copy. It destroys no other, which was reasoned and not measured.

**The test.** `a_damaged_or_old_log_is_not_elected_even_if_two_are_and_a_broker_may_stay_down` and `a_broker_that_stopped_cleanly_is_not_trusted_either`, in `crates/kafka/tests/brokers/bad_disks.rs`.
We also killed all three brokers under load again and again for ten minutes, and mostly wiped one of the last two or cut its logs short. None of 247,744 acknowledged records was lost.

**The attack.** A flipped bit on one complete replica and an empty disk on the other lost nothing, after a crash or a clean stop. After the crash they waited for the third, as they must.
After the clean stop Kafka did not notice the flipped bit, and that copy stayed in sync until it was emptied by hand.
