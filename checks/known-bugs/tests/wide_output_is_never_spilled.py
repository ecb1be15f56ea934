"""An epoch emits 1 GB to an output with 64 partitions. That takes a node past its limit, and again in its replay.

`Pieces::close` in crates/engine/src/outputs/merge.rs cuts each 4 MiB into a piece for each partition, and `Spiller::keep`
spills no piece under 128 KiB. The control emits to an output with one partition.
"""

import json

from memory import Watch, judge_with_replay
from rig import IS_CONTROL, PATIENCE_S, PORT, Rig, call, need

with Rig() as rig:
    watch = Watch(rig.serve())
    events = [json.dumps({"count": 1000, "bytes": 1000, "is_wide": not IS_CONTROL})] * 1000
    status, text = call(PORT, "/v1/streams/mailings/batch", "\n".join(events), timeout=PATIENCE_S)
    need(status in (200, 504) or watch.has_killed(), text)
    judge_with_replay(rig, "serve", watch)
