"""A backup's last checkpoint has lost a file. The restore replays from the one before, and crashes on an event that was rejected.

`Copier::add` in crates/backup/src/follow/checkpoints.rs does not copy the ledger's documents anew after a verdict.
The control sends no poison event.
"""

import re
import signal
import time

from backups import Region
from rig import IS_CONTROL, Rig, call, cli, eventually, need, verdict

with Rig() as rig:
    old, new = Region(rig, "old", "checkpoint_interval_ms = 600000"), Region(rig, "new")
    old.create()
    old.follow()
    old.post('{"account": 1}', "charges")
    old.back_up_a_checkpoint()

    def named():
        if rig.has_ended("old-node"):
            old.start("node")
            time.sleep(2)
        return re.findall(r"poison reject (\d+:\d+)", cli("status", "--config", old.config)[1])

    if not IS_CONTROL:
        call(old.port, "/v1/streams/probes/events", '{"crashes": true}', timeout=3)
        eventually(
            lambda: any(cli("poison", "reject", event, "--config", old.config)[0] == 0 for event in named()),
            "it is rejected",
        )
        eventually(lambda: not named() and old.is_ready(), "the ledger goes on")
    old.post('{"account": 1}', "charges")
    epoch = old.back_up_a_checkpoint()
    old.stop()
    next(old.backup.glob(f"data/*/{epoch}_*.rows")).unlink()
    code, said = cli("init", "--config", new.config, "--from-backup", old.backup)
    need("replaying from an earlier checkpoint" in said, said)
    verdict(code == -signal.SIGABRT, f"the restore ended with {code}: {said.splitlines()[-1]}")
