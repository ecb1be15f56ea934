"""With a change feed and a Kafka that a quota slows, HTTP events are not held back, and their records pile up in memory.

`Cutter::turn` in crates/engine/src/sequencer/cutter.rs applies a backlog only to sources and timers. The control sets no quota.
"""

from brokers import Ledger, limit_the_ledgers_writes
from memory import LARGE_FEED, judge_under_posts
from rig import IS_CONTROL, are_ready, eventually

with Ledger() as rig:
    rig.begin(1, kafka=LARGE_FEED)
    rig.start("node0")
    eventually(lambda: are_ready(0), "the node is ready")
    if not IS_CONTROL:
        limit_the_ledgers_writes(500_000)
    judge_under_posts(rig)
