"""After a move of the store one node uses the old copy. All log servers then lose power, and no event is answered.

A log that has resumed waits for each node's word in the store, and each copy lacks that of the other's nodes.
The control gives every node the new copy.
"""

import os
import shutil
from pathlib import Path

from rig import IS_CONTROL, PATIENCE_S, Rig, are_ready, eventually, is_answered, need, until, verdict

LOGS, NODES = ("log0", "log1", "log2"), ("node0", "node1")


def reboot(rig: Rig, *servers: str) -> None:
    "A reboot also takes the notes that a log server keeps in tmpfs."
    opened = [Path(os.path.realpath(file)) for name in servers for file in Path(f"/proc/{rig.running[name].pid}/fd").iterdir()]
    notes = {file for file in opened if file.suffix == ".notes"}
    need(len(notes) == len(servers), f"the log servers' notes are {notes}")
    rig.kill(*servers)
    for file in notes:
        file.unlink()
    rig.start(*servers)


with Rig() as rig:
    rig.write(tuning="memory_mib = 512")
    rig.create(*rig.wallets(100, 0))
    eventually(lambda: is_answered(0) and is_answered(1), "the ledger runs")
    rig.kill(*NODES)
    before = shutil.copy(rig.config, rig.dir / "before.toml")
    shutil.copytree(rig.dir / "store", rig.dir / "moved")
    rig.config.write_text(rig.config.read_text().replace('url = "store"', 'url = "moved"'))
    rig.start("node0")
    rig.spawn("node1", "node", "--config", rig.config if IS_CONTROL else before, "--name", "node1")
    eventually(lambda: are_ready(0, 1) and is_answered(0) and is_answered(1), "both nodes run again")
    if not IS_CONTROL:
        eventually(lambda: (rig.dir / "moved/elsewhere/node1.txt").exists(), "the split is noticed")
    reboot(rig, *LOGS)
    is_bug = not until(lambda: is_answered(0, 1), PATIENCE_S if IS_CONTROL else 20)
    print(rig.status())
    verdict(is_bug, "no event was answered for 20 s" if is_bug else "events are answered")
