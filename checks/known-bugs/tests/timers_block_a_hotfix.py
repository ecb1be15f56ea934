"""The documented way to ship a hotfix fails while timers fire: the hotfix has events to replay, differs on them, and exits.

Nothing pauses timers, and `Node::run` in crates/runtime/src/node/mod.rs orders them after the checkpoint of a clean stop.
The control's timers are due the next day.
"""

import json
import os
import signal
import time

from rig import IS_CONTROL, PORT, Rig, are_ready, call, eventually, is_saved, need, verdict

NODES = [f"node{n}" for n in range(4)]
with Rig() as rig:
    rig.write(shards=(0, 0, 1, 1), tuning="memory_mib = 512")
    rig.create()
    every_ms = 86_400_000 if IS_CONTROL else 100
    events = [json.dumps({"account": n, "next_ms": every_ms + n, "repeats": True}) for n in range(300)]
    eventually(lambda: call(PORT, "/v1/streams/charges/batch", "\n".join(events))[0] == 200, "the timers are set")
    time.sleep(2)
    eventually(is_saved, "a checkpoint is taken")
    rig.kill(*NODES, how=signal.SIGTERM)
    rig.binary, os.environ["SPECIMEN_HOTFIX"] = rig.rebuild(), "1"
    rig.start(*NODES)
    eventually(lambda: any(map(rig.has_ended, NODES)) or are_ready(0, 1, 2, 3), "the hotfix runs or exits")
    time.sleep(2)
    ended = list(filter(rig.has_ended, NODES))
    need(all("other results" in rig.log(name) for name in ended), [rig.log(name)[-300:] for name in ended])
    verdict(ended, f"with the clients stopped and a checkpoint taken, the hotfix exited on {ended}")
