"""A node that runs another build cannot stand in for its sibling. `status` still says that the sibling's zone could be lost.

With `restart`, the script tries its word that the sibling is safe to restart. `reason` in crates/runtime/src/status/zones.rs
and `is_safe_to_restart` in flow.rs ignore builds. The control restarts the node with the same build.
"""

import signal
import sys
import time

from rig import IS_CONTROL, Rig, are_ready, eventually, is_answered, until, verdict

with Rig() as rig:
    rig.write(shards=(0, 0, 1, 1), tuning="memory_mib = 512")
    rig.assign_zones(log0="a", log1="b", log2="c", node0="a", node1="b", node2="a", node3="b")
    rig.create()
    eventually(lambda: is_answered(1), "an event is answered")
    if not IS_CONTROL:
        rig.binary = rig.rebuild()
    rig.kill("node1", how=signal.SIGTERM)
    rig.start("node1")
    eventually(lambda: are_ready(1) and is_answered(1, 3), "node1 is back")
    time.sleep(3)
    part, name, claim = (
        ("nodes", "node0", "safe_to_restart") if "restart" in sys.argv else ("zones", "a", "loss_is_borne")
    )
    if not until(lambda: any(entry["name"] == name and entry[claim] for entry in rig.overview()[part]), 20):
        verdict(False, "`status` warns of it")
    if "restart" in sys.argv:
        rig.kill("node0", how=signal.SIGTERM)
    else:
        rig.kill("log0", "node0", "node2")
    flows = until(lambda: is_answered(1, 3), 25)
    verdict(not flows, f"`status` said `{claim}` of {name}; results flowed within 25 s without it: {flows}")
