"""A node holds in memory all that an epoch emits to its partitions, if the events came through another shard's lane.

`Outputs::merge` in crates/engine/src/outputs/mod.rs keeps each slice as it came over the mesh. Here 3,000 events emit
400 KB each. A request's lane is a matter of chance, so they are sent until each shard has taken them.
The control sends them in batches of 100.
"""

import json

from memory import BOUND_MIB, MEMORY_MIB, Watch
from rig import IS_CONTROL, PORT, Rig, call, eventually, is_saved, need, verdict

EVENTS, EVENT = 3000, json.dumps({"count": 1, "bytes": 400_000, "is_wide": False})
BATCH = 100 if IS_CONTROL else EVENTS
with Rig() as rig:
    rig.write(logs=[0], shards=(0, 1), tuning=f"memory_mib = {MEMORY_MIB}")
    rig.create()
    watches, shards = [Watch(rig.running[name], BOUND_MIB) for name in ("node0", "node1")], set()

    def is_overrun():
        return any(watch.has_killed() for watch in watches)

    for attempt in range(8):
        for _ in range(EVENTS // BATCH):
            status, text = call(
                PORT + attempt % 2, "/v1/streams/mailings/batch", "\n".join([EVENT] * BATCH), timeout=40
            )
            if status == 200:
                # Lanes 0 to 3 are on shard 0.
                shards.add(json.loads(text.splitlines()[0])["position"] // 4_000_000)
        eventually(lambda: is_overrun() or is_saved(), "a checkpoint is taken")
        if is_overrun() or len(shards) == 2:
            break
    need(is_overrun() or len(shards) == 2, "every batch went through one shard's lanes")
    verdict(is_overrun(), f"nodes with memory_mib = {MEMORY_MIB} took {[watch.peak for watch in watches]} MiB")
