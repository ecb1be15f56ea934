# A change of leader made the independent check blame the ledger for a producer's repeat

**How it showed.** Seed 12002 of `cluster.py` failed `applied_once` and `progress` on starved cores. The stock producer had written 28 of its sends twice, which is allowed
if [the brokers name one producer](../whose-repeat.md) for both copies. For two of the 56 records, the broker that was asked answered `NOT_LEADER_OR_FOLLOWER`.

**The cause.** The check was wrong. It asked once, and a leader may change at any time.

**The fix.** It asks again with fresh metadata, for up to two minutes in all. A copy whose writer no broker names still fails the run, and so do copies of two writers.

**What it costs.** Nothing.

**The test.** `Writers` in `checks/independent/self_test.py`.
