"""In a stall, `ledgerline_timers_overdue_seconds` stays 0 long after a timer was due, so its alert cannot fire.

`Timers::report` in crates/engine/src/timers/mod.rs measures against the last epoch's time. The control has no stall.
"""

import json
import re
import signal
import time

from rig import IS_CONTROL, PORT, Rig, call, fetch_json, need, until, verdict

with Rig() as rig:
    rig.write(shards=[0], tuning="memory_mib = 512")
    rig.create()
    fetch_json(PORT, "/v1/streams/charges/events", json.dumps({"account": 1, "next_ms": 8000}))

    def pending():
        return fetch_json(PORT, "/v1/status")["engine"]["timers"]["pending"]

    need(until(pending, 8), "the timer was not reported")
    if not IS_CONTROL:
        rig.signal(signal.SIGSTOP, "log1", "log2")
    time.sleep(20)
    metrics = call(PORT, "/metrics", timeout=60)[1]
    overdue_s = float(re.findall(r"^ledgerline_timers_overdue_seconds\S* (\S+)", metrics, re.M)[0])
    verdict(
        pending() and overdue_s < 5,
        f"12 s after it was due, {pending()} timer is pending, and overdue by {overdue_s} s",
    )
