# A Kafka that answered late missed another lane's loss

**How it showed.** One lane's log servers were restored from a backup, and the node's disk was gone. Kafka held a result of another lane that depended on a lost
batch, and answered more than a second late. Nothing halted, and the table contradicted that result. A busy machine was enough.

**The cause.** Of other lanes, a result says only that they had a batch for its epoch. A lane that had resumed waited one second for its witnesses, and then
cut new batches for the lost epochs, which passed for the old ones. Clients were answered from the new history meanwhile.

**The fix.** A lane that has resumed takes no batch until the checkpoint store and every results partition have been checked. An append names the timeline that its
author has checked, and the leader refuses it in any other, so batches that were under way stay out too. The lane's last epoch therefore cannot move before the check,
and need not be stored. A record in a timeline shows that it has been checked, so nodes that start later do not wait.

A node that is down, and an export's wait for Kafka, are [the next bug](dead-witness-allows-two-histories.md).

**What it costs.** After a majority of a lane's servers has restarted, all events wait until every results partition and the checkpoint store have answered once. Posted events did not
need Kafka before. An alert says so. The way out, if a partition is gone for good, is to delete its topic or to name other brokers.

**The test.** `a_result_is_a_witness_of_the_other_lanes_batches_though_kafka_answers_late`, `kafka_is_waited_for_and_halts_a_restored_log_before_any_client_sees_it`,
`a_whole_log_waits_for_kafka_only_until_it_has_been_checked_once` and `a_confined_clients_records_stay_out_of_a_new_timeline_until_it_names_that`. The second replaces a test that
demanded the opposite. The cluster simulation's liveness mode now lets lost brokers return for one result if a lane has resumed, and then loses them again.

**The attack.** An independent attempt showed the window that is left: with the only witness down, two clients were each told that the same 100 had paid them, and only then did the ledger halt.
Waiting for one replica with a disk does not close it, as that disk may be older than the backup. The lane would have to wait for every replica of its shard, with a command to give one up. [It now does](dead-witness-allows-two-histories.md).
A flipped or zeroed results segment, and a deleted results topic, held nothing up. But after a power cut with one mended broker of three still down, Kafka elected no leader for any partition, so posted events waited too, until `kafka lost-disk`.
