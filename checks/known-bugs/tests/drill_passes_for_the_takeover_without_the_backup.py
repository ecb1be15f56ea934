"""If `serve --from-backup` cannot read the backup, it runs a drill's leftover ledger as the takeover, and money is spent twice.

`check_restored` in crates/runtime/src/backup/successor.rs lets any error pass at a restart. The control's backup is readable.
"""

import signal

from backups import Region
from rig import IS_CONTROL, PORT, Rig, are_ready, eventually, fetch_json, need, verdict

with Rig() as rig:
    old = Region(rig, "old")
    old.create(*rig.wallets(100, 0))
    old.follow()
    drill = rig.serve("--from-backup", old.backup)
    rig.kill("serve", how=signal.SIGTERM)
    old.await_backup(old.pay(100)["epoch"])
    old.stop()
    need(old.fence()[0] == 0, "the fence failed")
    if not IS_CONTROL:
        old.backup.rename(rig.dir / "unmounted")
        old.backup.mkdir()
    rig.spawn("serve", *drill.args[1:])
    eventually(lambda: rig.has_ended("serve") or are_ready(0), "the standby runs or exits")
    if rig.has_ended("serve"):
        verdict(False, "the drill's ledger is refused")
    balance = fetch_json(PORT, "/v1/tables/wallets/rows/1")["balance"]
    verdict(balance, f"the standby is ready, and has {balance} in a wallet that the backup has as empty")
