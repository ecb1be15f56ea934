"""One replica of each shard runs a new build, and two siblings cannot reach each other. The builds keep taking the name
from each other, and events wait each time: `consider_a_bid` in crates/engine/src/builds/mod.rs takes silence for death.

With `shadow`, only one shard has the new build, and its old replica is killed. No event is answered, though both builds
agree. In the controls, every node runs one build.
"""

import sys

from rig import IS_CONTROL, PORT, Rig, are_ready, cut_off, eventually, fetch_json, is_answered, until, verdict

IS_SHADOW = "shadow" in sys.argv


def is_named(node: int) -> bool:
    return (fetch_json(PORT + node, "/v1/status")["engine"] or {}).get("standing") == "named"


def takes_over(node: int, rival: int) -> bool:
    return until(lambda: is_named(node) and not is_named(rival), 30)


with Rig() as rig:
    rig.write(logs=[0], shards=(0, 0, 1, 1), tuning="memory_mib = 512")
    rig.create()
    eventually(lambda: is_answered(0), "the ledger runs")
    if not IS_CONTROL:
        rig.binary = rig.rebuild()
    for name in ["node1"] if IS_SHADOW else ["node1", "node3"]:
        rig.kill(name)
        rig.start(name)
        eventually(lambda: are_ready(0, 1, 2, 3) and is_answered(1), f"{name} is back")
    if IS_SHADOW:
        rig.kill("node0")
        is_bug = not until(lambda: is_answered(1), 30)
        verdict(is_bug, "no event was answered for 30 s" if is_bug else "events are answered")
    cut_off("node0", PORT + 21)
    cut_off("node1", PORT + 20)
    is_bug = all(takes_over(1, 0) and takes_over(0, 1) for _ in range(3))
    verdict(is_bug, "the name changed hands six times" if is_bug else "one build keeps the name")
