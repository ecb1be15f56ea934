"""An idle ledger keeps a native topic's records long past their retention, since only a checkpoint moves the cut.

The control goes on taking checkpoints.
"""

import time

from backups import Region
from native import Client, consume
from rig import IS_CONTROL, KAFKA, Rig, batch, eventually, transfer, until, verdict

with Rig() as rig:
    ledger = Region(rig, "ledger", "[topics]\nretention_seconds = 2")
    ledger.create(*rig.wallets(100, 0))
    client = Client(ledger.kafka - KAFKA)
    eventually(lambda: client.produce("transfers", {0: batch([transfer("old", 1, 2, 1)])}), "the record is taken")
    ledger.checkpoint()

    def is_deleted() -> bool:
        if IS_CONTROL:
            ledger.pay()
            ledger.checkpoint()
        time.sleep(1)
        return not consume("transfers", ledger.kafka)

    is_bug = not until(is_deleted, 30)
    verdict(is_bug, f"with a retention of 2 s, the record was {'still there after 30 s' if is_bug else 'deleted'}")
