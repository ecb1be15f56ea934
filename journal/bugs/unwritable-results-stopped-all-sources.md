# One results partition that could not be written stopped every source of its shard

**How it showed.** One partition had a backlog of events, and one of its three brokers left. An event in a partition with two healthy brokers then got no result in 30 s.

**The cause.** Unpublished results hold back a shard's sources once they fill their share of memory. Those of a held, denied or deleted partition wait in the checkpoints instead,
but those whose writes merely failed, or had no leader to go to, did not.

**The fix.** Any partition that has published nothing for 5 s while results wait now spills them in the same way, whatever the reason is. One that is only slow still holds its sources back.

**What it costs.** Its events go on running, so their results take room in the checkpoint store, and are read back from there when the partition recovers. The other sources can still wait for those 5 s.

**The test.** `a_partition_that_takes_no_results_holds_back_events_only_for_a_while`.

**The attack.** The code was read, and the whole ledger was restarted beside a results topic that refused every batch. Events ran on, and each result came once after the setting was put right.
