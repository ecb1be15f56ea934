"""A firewall keeps the node from two log servers. `status` calls the third safe to restart, and stopping it stalls the ledger.

`can_spare` in crates/runtime/src/status/order_log.rs goes only by the log servers' view of each other.
The control cuts the node off from one.
"""

import signal

from rig import IS_CONTROL, PORT, Rig, cut_off, eventually, is_answered, until, verdict

with Rig() as rig:
    rig.write(shards=[0], tuning="memory_mib = 512")
    rig.create()

    def is_called_safe():
        return any(server["name"] == "log2" and server["safe_to_restart"] for server in rig.overview()["log_servers"])

    eventually(is_called_safe, "every log server votes")
    for server in range(1 if IS_CONTROL else 2):
        cut_off("node0", PORT + 40 + server)
    # This gives the node time to notice.
    until(lambda: is_answered(0) and False, 15)
    eventually(lambda: is_answered(0), "results flow through log2")
    if not until(is_called_safe, 10):
        verdict(False, "log2 is not called safe to restart")
    rig.kill("log2", how=signal.SIGTERM)
    flows = until(lambda: is_answered(0), 20)
    verdict(not flows, f"`status` called log2 safe to restart; results flowed within 20 s of its stop: {flows}")
