"""The retention is raised by `settings apply`, and the store loses that record before the node has read it.

The node then makes the record again from the file with which it started. The control loses nothing.
"""

import signal
import time

from native import Client, consume
from rig import IS_CONTROL, Rig, batch, eventually, is_answered, is_saved, must, transfer, verdict

with Rig() as rig:
    rig.write(logs=[0], shards=[0], tuning="memory_mib = 512\n[topics]\nretention_seconds = 5", native=True)
    rig.create(*rig.wallets(1000, 0))
    rig.write(logs=[0], shards=[0], tuning="memory_mib = 512\n[topics]\nretention_seconds = 31536000", native=True)
    rig.signal(signal.SIGSTOP, "node0")
    must("settings", "apply", "--config", rig.config)
    if not IS_CONTROL:
        max(rig.dir.glob("store/**/*.settings.json")).unlink()
    rig.signal(signal.SIGCONT, "node0")
    eventually(lambda: is_answered(0), "the node has resumed")
    eventually(lambda: Client().produce("transfers", {0: batch([transfer("kept", 1, 2, 1)])}), "the event is taken")
    for _ in range(40):
        eventually(lambda: is_answered(0) and is_saved(), "a checkpoint is taken")
        time.sleep(0.5)
    left = len(consume("transfers.results"))
    verdict(not left, f"{left} results are left, with a retention of a year")
