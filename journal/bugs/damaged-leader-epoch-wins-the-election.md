# A copy with a damaged leader epoch won the election, and its partition took no more writes

**How it showed.** All three brokers crashed, and a flipped bit had raised one batch's leader epoch by 65,536 in one complete copy. The mended controller elected that copy.
Both followers then cut off an acknowledged record and fetched it again, many times a second. Neither came back in sync.

**The cause.** A broker that has crashed believes such a batch, and forgets the real epochs after it. The election took the latest epoch for the best log. As the leader, that broker tells its followers that their last epoch never was.

**The fix, in part.** A log that ends in an epoch that has not begun loses to any other complete log that is at least as long.

**What is left.** It still wins if it is the longest, since the others may be short because their disks are old, and a stall is better than a loss. It can also win if the damaged epoch has really begun.
The expected failure is `damaged_leader_epoch_wins_the_election`. [Repairing the batch](../../deploy/kafka/README.md#what-a-patched-cluster-does-when-all-replicas-have-stopped) ended the stall in a trial, and lost nothing.

**What it costs.** Nothing. The damaged copy may stay out of sync until its folder is emptied.

**The test.** `a_log_does_not_win_by_a_damaged_leader_epoch_that_has_not_begun`, which failed without the fix.
