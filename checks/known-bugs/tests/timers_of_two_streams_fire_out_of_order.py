"""After an outage, timers of different streams fire in the order of their streams, and not earliest first.

`Firings::cut` in crates/engine/src/sequencer/intake/firings.rs groups a batch's firings by stream. The control has no outage.
"""

import json
import time

from native import LISTEN, consume
from rig import IS_CONTROL, PORT, Rig, eventually, fetch_json, verdict


def fired(stream):
    "The epoch and position of each of the stream's timers that has run."
    records = map(json.loads, consume(f"{stream}.posted"))
    return [(record["result"]["epoch"], record["result"]["position"]) for record in records if "timer" in record]


with Rig() as rig:
    rig.serve(*LISTEN)
    for stream, next_ms in ("fines", 6000), ("charges", 9000):
        fetch_json(PORT, f"/v1/streams/{stream}/events", json.dumps({"account": 1, "next_ms": next_ms}))
    if not IS_CONTROL:
        rig.kill("serve")
        time.sleep(10)
        rig.serve(*LISTEN)
    eventually(lambda: fired("fines") and fired("charges"), "both timers have fired")
    earlier, later = fired("fines")[0], fired("charges")[0]
    verdict(later < earlier, f"the earlier timer ran at {earlier}, and the one that was due 3 s later at {later}")
