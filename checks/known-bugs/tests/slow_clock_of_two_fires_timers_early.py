"""With one log server down and another's clock behind, a timer is set by that clock. It fires early once the third returns.

The ledger takes the earlier of two clocks. In the control, all clocks are right.
"""

import json
import signal

from rig import IS_CONTROL, PORT, Rig, are_ready, call, eventually, fetch_json, must, until, verdict

with Rig() as rig:
    rig.write(shards=[0], tuning="memory_mib = 512")
    must("init", "--config", rig.config)

    def start(name, clock_s=0):
        rig.spawn(
            name, "node" if name == "node0" else "log-server", "--config", rig.config, "--name", name, clock_s=clock_s
        )

    # The ledger ran an hour ago, and log1's clock has stood still since.
    for name in "log0", "log1", "log2", "node0":
        start(name, -3600)
    eventually(
        lambda: are_ready(0) and all(server["safe_to_restart"] for server in rig.overview()["log_servers"]), "all vote"
    )
    rig.kill("node0", how=signal.SIGTERM)
    rig.kill("log0", "log1", "log2", how=signal.SIGTERM)
    start("log0")
    start("log1", 0 if IS_CONTROL else -3600)
    start("node0")
    event = json.dumps({"account": 1, "next_ms": 1_800_000})
    fetch_json(PORT, "/v1/streams/charges/events", event, {"Idempotency-Key": "once"})
    start("log2")
    eventually(lambda: call(PORT + 62, "/readyz")[0] == 200, "log2 is back")
    rig.kill("node0", how=signal.SIGTERM)
    start("node0")
    is_bug = until(lambda: fetch_json(PORT, "/v1/tables/accounts/rows/1")["charged"] > 10, 20)
    verdict(is_bug, f"a timer that was just set for half an hour has {'' if is_bug else 'not '}fired")
