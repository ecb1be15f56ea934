"""A bit flips in a backup's log after its newest checkpoint. `backup fence` fixes the end beyond it, so no ledger can take over.

`Backup::end_of` in crates/backup/src/stretches.rs reads only the last files. The control has no damage.
"""

import time

from backups import Region, flip_a_bit
from rig import IS_CONTROL, Rig, cli, need, verdict

with Rig() as rig:
    old, new = Region(rig, "old", "checkpoint_interval_ms = 600000"), Region(rig, "new")
    old.create(*rig.wallets(10, 0))
    old.follow()
    for _ in range(6):
        old.await_backup(old.pay()["epoch"])
    time.sleep(5)
    old.stop()
    if not IS_CONTROL:
        flip_a_bit(sorted(old.backup.rglob("*.log"))[-3])
    code, said = old.fence()
    if code and "damaged" in said:
        verdict(False, "the fence names the damage")
    need(code == 0, said)
    code, said = cli("init", "--config", new.config, "--from-backup", old.backup)
    verdict(code, f"the fence succeeded, and `init` ended with {code}: {said.splitlines()[-1]}")
