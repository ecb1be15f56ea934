"""With shard 1 dead, the last line of `status` says that shard 0 has no ready node. Shard 0 only waits for shard 1.

`Flow::of` in crates/runtime/src/status/flow.rs names the lowest unready shard. The control kills shard 0.
"""

import re

from rig import IS_CONTROL, PORT, Rig, call, eventually, need, verdict

LOST = 0 if IS_CONTROL else 1
with Rig() as rig:
    rig.write(logs=[0], shards=(0, 1), tuning="memory_mib = 512")
    rig.create()
    rig.kill(f"node{LOST}")
    eventually(lambda: call(PORT + 1 - LOST, "/readyz")[0] == 503, "the other node notices")
    last = rig.status().splitlines()[-1]
    need(last.startswith("Results do not flow"), last)
    named = re.findall(r"shard (\d+)", last)
    verdict(named and str(LOST) not in named, f"with shard {LOST} down, the last line is: {last}")
