"""A consumer dies, and its coordinator restarts within the session's timeout. `/v1/groups` then counts it for good.

Only loaded groups have session clocks, and only a client's request loads one (crates/kafka-server/src/groups/mod.rs).
The control has no restart.
"""

import signal
import subprocess
import time

from native import LISTEN
from rig import IS_CONTROL, KAFKA, PORT, Rig, eventually, fetch_json, until, verdict


def members():
    return sum(group["members"] for group in fetch_json(PORT, "/v1/groups")["groups"])


with Rig() as rig:
    rig.serve(*LISTEN)
    kcat = f"kcat -q -b 127.0.0.1:{KAFKA} -X session.timeout.ms=6000 -X heartbeat.interval.ms=1000 -G mailer transfers.results"
    rig.running["consumer"] = subprocess.Popen(kcat.split())
    eventually(members, "the consumer has joined")
    time.sleep(2)
    rig.kill("consumer")
    if not IS_CONTROL:
        rig.kill("serve", how=signal.SIGTERM)
        rig.serve(*LISTEN)
    until(lambda: members() == 0, 25)
    verdict(members(), f"four sessions after its only consumer died, the group has {members()} members")
