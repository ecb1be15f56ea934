"""Kafka is down, and posted events fill a small `posted_backlog_events`. docs/http.md says that further requests get 429, which
tells a client that they had no effect. Some wait for 30 s instead, and get 504."""
from rig import *
import collections
with Rig() as rig:
    if rig.up("--shards", 2, "--replicas", 2, "--brokers", 1, "--port-base", PORT, "--tune", "memory_mib=768", "--tune", "posted_backlog_events=4000", *rig.wallets(10**6, 0))[0]: exit(2)
    rig.signal("broker", signal.SIGKILL)
    statuses = collections.Counter()
    for n in range(120):
        batch = b"\n".join(transfer(f"t{n}-{line}", 1, 2, 1) for line in range(100))
        statuses[call(rig.http[n % 4], "/v1/streams/transfers/batch", batch, timeout=40)[0]] += 1
        if statuses[504] or statuses[429] > 20: break
    if not statuses[200]: exit(2)
    print(f"{'BUG: a request at the bound got 504' if statuses[504] else 'every request beyond the bound got 429'}; the statuses were {dict(statuses)}")
    exit(1 if statuses[504] else 0)
