"""A follower is away during a hotfix and for 730 checkpoints. No build can then restore the moment after the hotfix.

The ledger keeps the checkpoint from which the hotfix started for only 720 checkpoints. The control takes 20.
"""

import json
import os
import signal

from backups import Region
from rig import BIN, IS_CONTROL, Rig, cli, eventually, verdict


def charge():
    return ledger.post(json.dumps({"account": 1}), "charges")["epoch"]


def restores(epoch):
    return cli("snapshot", "export", "--from-backup", ledger.backup, "--epoch", epoch, "--out", rig.dir / "out")[0] == 0


with Rig() as rig:
    ledger = Region(rig, "ledger")
    ledger.create()
    ledger.follow()
    charge()
    ledger.back_up_a_checkpoint()
    rig.kill("ledger-follower", how=signal.SIGTERM)
    charge()
    ledger.checkpoint()
    rig.kill("ledger-node", how=signal.SIGTERM)
    rig.binary, os.environ["SPECIMEN_HOTFIX"] = rig.rebuild(), "1"
    ledger.start("node")
    eventually(ledger.is_ready, "the hotfix runs")
    moment = charge()
    for _ in range(20 if IS_CONTROL else 730):
        charge()
        ledger.checkpoint()
    ledger.start_follower()
    ledger.await_backup(charge())
    ledger.back_up_a_checkpoint()
    is_restored = restores(moment)
    rig.binary = BIN
    del os.environ["SPECIMEN_HOTFIX"]
    is_restored = is_restored or restores(moment)
    verdict(not is_restored, f"{'a' if is_restored else 'no'} build restores epoch {moment}")
