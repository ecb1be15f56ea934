"""After a failover without a lease, the old region's nodes return and answer, so two ledgers spend the same money.

Only a follower sees the fence. The control's backup has a lease.
"""

from backups import Region
from rig import IS_CONTROL, Rig, call, eventually, must, need, transfer, until, verdict

with Rig() as rig:
    old, new = Region(rig, "old"), Region(rig, "new")
    old.create(*rig.wallets(100, 0))
    old.follow(*(["--lease", "10s"] if IS_CONTROL else []))
    if IS_CONTROL:
        eventually(lambda: "lease" in must("backup", "list", "--from", old.backup), "the lease is in force")
    old.stop()
    need(old.fence()[0] == 0, "the fence failed")
    new.create("--from-backup", old.backup)
    need(new.pay(100)["status"] == "applied", "the new ledger did not pay")
    old.start()

    def pay_again():
        return call(
            old.port, "/v1/streams/transfers/events", transfer("again", 1, 2, 100), {"Idempotency-Key": "again"}
        )

    is_bug = until(lambda: '"status":"applied"' in pay_again()[1], 40)
    verdict(is_bug, f"the new ledger has spent the 100, and the old one answers {pay_again()}")
