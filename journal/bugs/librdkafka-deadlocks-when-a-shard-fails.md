# A librdkafka consumer stopped for good when a whole shard failed

**How it showed.** `no_event_is_lost_or_doubled_and_no_consumer_is_rewound_by_faults` waited four minutes for librdkafka's consumer after `strike wipe-shard`, at a load of 250.
The last checkpoint showed that nothing was lost: the other two groups had committed every partition's end. librdkafka's was behind in all 36, and its session had run out.

**The cause** is [a deadlock in librdkafka 2.16](https://github.com/confluentinc/librdkafka/issues/5476). When a leader leaves the list of brokers, the client forgets the partition's leader epoch. The next
metadata then seems to raise it, so it asks the new leader where the epoch ends. If that one leaves the list before it answers, two threads take the partition's lock and the client's in opposite orders.
Two replicas that fail or return one after the other do just that. Four of 24 unchanged consumers stopped so in one such fault, and some thirty other such faults showed no deadlock.
With pauses of a few milliseconds put into the library, a debugger showed both threads. We had suspected the new scheduler, fairness and the order log, none of which is in that path.

**The choice.** In a ledger's first history there is nothing to check, so librdkafka 2.10 and later is told of no leader epoch, and does not ask. It names epoch 0 in its fetches
all the same, so a later history still fences it. Keeping dead nodes listed would also avoid the deadlock, but the client would then wait for its own timeouts at a silent node.

**What is left.** Once a ledger has a later history, the client needs the epoch, and can deadlock as before. It also checks its position after a seek.

**Test.** `librdkafka_is_given_no_leader_epoch_to_check_before_a_second_history`.
