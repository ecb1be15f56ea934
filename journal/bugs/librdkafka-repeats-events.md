# Our tests and documents believed that librdkafka sends each event once

**How it showed.** `racing_commands_and_nodes_take_out_one_broker_at_most` found seven events twice in its source, on an idle machine. The documents said that `max.in.flight=1` prevents that, and 55f2c65 had tightened the test on the same belief.

**The cause.** librdkafka 2.16 counts a refused batch as no longer in flight before it has queued it again. In between it can send the next batch, which the broker refuses as out of order.
It then begins a new producer epoch for all partitions, and sends again what was unacknowledged, though a broker may have it. With leaders swapped 141 times and one of its threads held up at that point, it wrote 21 of 114,168 events twice.

**The fix.** The ledger was right, as each copy is a record of its own. Tests that count records now write them with `QueuedProducer`, which is `bench`'s own producer. It resends a batch byte for byte and never changes its epoch.
That is the load of the sidelining tests, and the results of the stand-in for a ledger in `bench`'s tests. Their assertions are unchanged. The test of librdkafka itself excuses a repeat only where the two batches' headers show different producer epochs.
[docs/how-to/outside-kafka.md](../../examples/clients/README.md#librdkafka-can-write-an-event-twice) tells its users the truth, and names transactions as the way to send once. In the same trial with transactions,
librdkafka skipped a sequence twice, failed those two transactions, and repeated none of 6,480 committed events.

**What it costs.** The sidelining tests no longer have a stock producer as their load. The independent check still has one.

**The test.** `librdkafka_sends_each_event_once_in_a_producer_epoch_while_brokers_fail`, and `Rig::finish` in every sidelining test. None forces librdkafka's race, since nothing of ours could pass or fail by it.

**The attack.** The load retries one event in a thousand on purpose, byte for byte. The new test took such a retry for librdkafka's repeat if a new epoch began between the two, and would then have failed.
It now also requires the two batches' timestamps to overlap, and pairs each repeat with one original. That was found by reading, as no run began a new epoch on demand.

**The mend.** The new epoch begins only because the broker says "out of order". [The mend of the first batch](librdkafka-loses-its-first-batch.md) asks for any early batch again, so a mended Kafka 4 gives no cause for it.
`librdkafka_repeats_with_one_in_flight` now runs unmended brokers, and its control mended ones. With those that are not mended, or after a delivery timeout, both copies are acknowledged records. A reader that dropped one could drop an event that was sent twice on purpose.
