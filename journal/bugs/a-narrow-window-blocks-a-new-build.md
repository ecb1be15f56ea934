# A narrow window kept a new build from being named

Seed 745 of `simulate --builds --liveness` stalled for good. The old build had run up to epoch 57 and beyond, but lane 2 had got no receipt after epoch 50. The replica of that shard with a window of 20 epochs died,
and left two with windows of 6.

A new build appends no receipt until every shard has matched the old ones. The others had to run epoch 57 for that, which shard 2 had no room for until it had its receipt of 51.

A cleared replica whose answers have waited for 4 s now widens its window to the newest epoch that has begun. The bounds in bytes still hold, so replicas with very unequal memory could meet the same stall. No seed has shown that.
