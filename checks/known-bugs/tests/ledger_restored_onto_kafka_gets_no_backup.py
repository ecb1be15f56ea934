"""After a failover from native topics to an outside Kafka, the new ledger's backup has no moment for several checkpoints.

`Restore::create_ledger` in crates/runtime/src/backup/successor.rs copies a part whose keys were forgotten without the files
that a follower then demands. The control fails over to native topics.
"""

import time
import uuid

from backups import ON_KAFKA, Region
from brokers import Ledger
from rig import IS_CONTROL, eventually, fetch_json, need, transfer, until, verdict

TUNING = "idempotency_window_s = 10\ncheckpoint_interval_ms = 600000\n"
with Ledger() as rig:
    old, new = Region(rig, "old", TUNING), Region(rig, "new", TUNING + ("" if IS_CONTROL else ON_KAFKA))
    old.create(*rig.wallets(*[1000] * 1000))
    fetch_json(old.port, "/v1/streams/transfers/events", transfer(uuid.uuid4().hex, 1, 2, 1))
    old.checkpoint()
    for _ in range(10):
        time.sleep(5)
        fetch_json(old.port, "/v1/streams/transfers/events", transfer(uuid.uuid4().hex, 1, 2, 1))
    epoch = old.checkpoint()
    old.follow()
    old.await_backup(epoch)
    old.stop()
    need(old.fence()[0] == 0, "the fence failed")
    rig.start_one_broker()
    new.create("--accept-missing-results", "--from-backup", old.backup)
    new.pay()
    new.checkpoint()
    new.start_follower()
    eventually(lambda: new.reach() >= 0 or "is missing" in rig.log("new-follower"), "the follower copies or complains")
    verdict(not until(lambda: new.reach() >= 0, 10), rig.log("new-follower").splitlines()[-1])
