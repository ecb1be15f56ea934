# After accepted changes, a checkpoint's counts of records fell short of Kafka's

**How it showed.** `kafka_readers_outlast_changes_of_history` failed once, at 8bb60fd5, and not in 16 further runs. After `results accept-changes` the sink loaded a snapshot, and then
stayed behind for four minutes without an error. Reading showed a loss with the same cause: after a restart, the next five of ten acknowledged transactions got no record in Kafka.

**The cause.** A replay that makes fewer records than an outside Kafka holds [skips the numbers left over](accepted-changes-drop-later-outputs.md). A checkpoint took each partition's count from
its last record, so it missed that skip until the partition had another. Markers did count it. A sink that loaded such a checkpoint waited for changes that did not exist, until a later change made it
load again. A node that started from one gave new records the skipped numbers, and the publisher took them for published.

**The fix.** The count in a checkpoint includes the skip from its epoch on.

**A wrong guess.** Our first test had the sink follow the payments as they ran, and passed without the fix. The first change beyond a marker makes the sink reload, so it stalls only if the ledger
falls idle. That is why the failure was rare.

**What remains.** A checkpoint that an earlier release wrote keeps its short count. A start cannot mend it, as a node may already have published records under those numbers. So after
`results accept-changes` under such a release, let every partition of the outputs get a record, and take a checkpoint, before any node restarts.

**Tests.** `the_sink_follows_from_the_end_of_a_shorter_replay` and `a_restart_at_the_end_of_a_shorter_replay_drops_no_record`.
