"""Changed logic is forced onto every node by clean stops, under the same version. The earlier build then returns under load."""

import os
import signal
import sys
import threading
import time

from rig import BIN, PORT, Rig, call, cli, until

EVENT = '{"tag": "", "table": "users", "leaves": false, "steps": [{"fail": null}]}'
EARLIER, NODES = BIN, (0, 1, 2, 3)


def is_answered(node: int) -> bool:
    return call(PORT + node, "/v1/streams/scripts/events", EVENT, timeout=2)[0] == 200


def keep_posting(node: int) -> None:
    while True:
        is_answered(node)
        time.sleep(0.005)


def lacks_a_shard(rig: Rig) -> bool:
    return len({node % 2 for node in NODES if rig.running[f"node{node}"].poll() is None}) < 2


def roll_out(rig: Rig, build: str) -> None:
    rig.binary = build
    for node in NODES:
        rig.kill(name := f"node{node}", how=signal.SIGTERM)
        rig.start(name)
        until(
            lambda name=name, node=node: rig.running[name].poll() is not None or call(PORT + node, "/readyz")[0] == 200,
            60,
        )


with Rig() as rig:
    rig.write(shards=(0, 1, 0, 1), tuning="memory_mib = 512\ncheckpoint_interval_ms = 60000")
    cli("init", "--config", rig.config)
    rig.start("log0", "log1", "log2", *(f"node{node}" for node in NODES))
    if not until(lambda: all(map(is_answered, NODES)), 120) or call(PORT, "/v1/checkpoints", "", timeout=120)[0] != 200:
        print("the ledger did not start")
        sys.exit(2)
    hotfix = rig.rebuild()
    os.environ["DESK_HOTFIX"] = "1"
    roll_out(rig, hotfix)
    for node in NODES:
        threading.Thread(target=keep_posting, args=(node,), daemon=True).start()
    if not until(lambda: all(map(is_answered, NODES)), 120):
        print("the hotfix did not take over")
        sys.exit(0)
    del os.environ["DESK_HOTFIX"]
    roll_out(rig, EARLIER)
    until(lambda: lacks_a_shard(rig) or any(map(is_answered, NODES)), 120)
    if not lacks_a_shard(rig):
        print("the earlier build runs again")
        sys.exit(0)
    print("BUG: both replicas of a shard have exited, so the ledger is down")
    sys.exit(1)
