"""A node that starts while Kafka is down keeps all emitted records and changes of HTTP events in memory.

`Early::note_completed` in crates/runtime/src/log/cluster.rs frees only posted results. In the control Kafka is down too,
but the node is not restarted.
"""

import signal

from brokers import Ledger
from memory import LARGE_FEED, judge_under_posts
from rig import IS_CONTROL, are_ready, eventually

with Ledger() as rig:
    rig.begin(1, kafka=LARGE_FEED)
    rig.start("node0")
    eventually(lambda: are_ready(0), "the node is ready")
    rig.kill("broker0", "controller")
    if not IS_CONTROL:
        rig.kill("node0", how=signal.SIGTERM)
        rig.start("node0")
    judge_under_posts(rig)
