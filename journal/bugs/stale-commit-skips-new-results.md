# A librdkafka group resumed at a commit of a lost history

**Found by** an independent test under faults, by a model. Its script is `stale_commit_skips_results_after_an_accepted_loss`. 0.2.0 has the bug too.

**How it showed.** A consumer had read 8 results, of which `order-log recover --accept-data-loss` took back 5. Its group's commit was then offset 8 in leader epoch 0. The consumer restarted after 10 new events, resumed at 8, and never saw the first 5 of their results. It got no error.

**The cause.** librdkafka does not check a commit's leader epoch when it is assigned a partition, and OffsetFetch returned the commit as it was. A failover and `results accept-changes` begin a history in the same way.

**The fix.** For a commit of an earlier history, OffsetFetch tells librdkafka the lesser of its offset and the end of that history. The stored commit is unchanged. Other clients get it as it is: Java and franz-go must see the truncation, and a client that commits a wrong epoch would otherwise read everything again.

**A bug of this fix.** An independent test of it, by a model, set a later offset on the object that `committed()` had returned, and committed that (`reused_partition_object_is_moved_back`). It kept the old leader epoch, so a group of a ledger that had merely moved read everything since the move again at each start. A checked offset now comes with the current epoch. The first test below failed without that.

**What it costs.** While a commit is of an earlier history, librdkafka's OffsetFetch takes one more round of the ledger, and a search of the partition. That may read the checkpoint store. If it fails or takes 8 s, the client is told to ask again, so such a group can wait for the store when it rebalances (`group_waits_for_the_store_after_a_move`). We kept that wait, as the skip was worse. A librdkafka consumer with `auto.offset.reset=error` that restarts is moved back silently, where it got an error if the partition had not yet grown to its commit. No event's path changes.

**What is left.** Only the nodes that hold a partition know where its histories ended, and OffsetFetch goes to the group's coordinator. Asking another shard needs a new message between nodes. Refusing commits of an earlier history is no way out, since those are right for a group that reads a restored ledger's backlog. So the bug stays for partitions of other shards (`a_coordinator_in_another_shard_takes_back_a_commit_of_a_lost_history`), and for commits without a leader epoch.

**Tests.** `librdkafka_resumes_no_later_than_the_history_of_its_commit_ended`, `librdkafka_is_told_to_ask_again_while_the_end_of_its_commits_history_is_unknown`, and `clients_that_check_a_commits_history_themselves_get_the_commit_as_it_is`.
