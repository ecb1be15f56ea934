"""If a backup's latest moment is a checkpoint, one flipped bit in its document fails a restore, though an earlier one could serve.

With `rows`, the bit is in its rows. `Backup::route_to` in crates/backup/src/moments.rs and an export without a replay never
go back. The control has one more event after that checkpoint.
"""

import sys
import time

from backups import Region, flip_a_bit
from rig import IS_CONTROL, Rig, cli, verdict

with Rig() as rig:
    old = Region(rig, "old", "checkpoint_interval_ms = 600000")
    old.create(*rig.wallets(10, 0))
    old.follow()
    old.await_backup(old.pay()["epoch"])
    epoch = old.back_up_a_checkpoint()
    if IS_CONTROL:
        old.await_backup(old.pay()["epoch"])
    time.sleep(2)
    old.stop()
    for file in old.backup.glob(f"data/*/{epoch}_*.rows" if "rows" in sys.argv else f"points/*-{epoch}-*.json"):
        flip_a_bit(file)
    code, said = cli("snapshot", "export", "--from-backup", old.backup, "--out", rig.dir / "export")
    verdict(code, f"the export ended with {code}: {said.splitlines()[-1]}")
