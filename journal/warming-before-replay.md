# A restart waits for its cache before it replays

**Problem.** Results should flow within 15 s of a `kill -9`. With 40M wallets, a restart after 65 s at
250,000 events/s took 29 s (5a4e5a2, conflict groups), though opening the store took 0.1 s.

The replay began on a cold cache. It read some 60% of its keys from RocksDB one at a time, on threads that
outrank the scans which load whole slots far more cheaply. So it delayed its own cure.

One killed folder with 1.07M events to replay was copied, and restarted twice in each way. 8 cores of a
32-core Xeon (Emerald Rapids) VM, shared with builds (load average 70 to 80), so the CPU time says more
than the wall time.

| option | until ready, s | CPU s | keys that missed the cache |
| --- | --- | --- | --- |
| replay at once (12f2cd7) | 11.5, 13.9 | 49, 56 | 2.1M, 2.2M of 3.6M |
| **wait for the cache, for 8 s at most** | 10.2, 7.4 | 39, 31 | 0 |

The wait is bounded because a store may be far larger than memory, and the smallest tables are loaded
first. It is skipped after a jump, when the cache is warm and waiting would put the node behind again.
Not measured: a store that does not fit in memory, where the wait may gain little.
