"""`backup lost-events` lists a batch that the ledger refused, so an operator who resends the list runs it.

The verdict on a batch follows from the order log, which crates/backup/src/lost.rs reads without a replay.
The control sends no such batch.
"""

from backups import Region
from native import Client
from rig import IS_CONTROL, KAFKA, Rig, batch, eventually, must, need, transfer, verdict

OUT_OF_ORDER_SEQUENCE_NUMBER = 45

with Rig() as rig:
    old = Region(rig, "old")
    old.create(*rig.wallets(100, 0))
    old.follow()
    rig.kill("old-follower")
    client = Client(old.kafka - KAFKA)
    (producer,) = need(client.new_producers(1), "the producer got no id")

    def send(id: str, sequence: int) -> int:
        client.send_batches("transfers", {0: batch([transfer(id, 1, 2, 1)], producer=(*producer, sequence))})
        return client.errors("transfers")[0]

    eventually(lambda: send("taken", 0) == 0, "the first batch is taken")
    if not IS_CONTROL:
        eventually(lambda: send("refused", 5) == OUT_OF_ORDER_SEQUENCE_NUMBER, "the batch after a gap is refused")
    rig.kill("old-node")
    need(old.fence()[0] == 0, "the fence failed")
    listed = must("backup", "lost-events", "--config", old.config, "--from", old.backup)
    need("taken" in listed, listed)
    verdict("refused" in listed, f"the refused event is {'' if 'refused' in listed else 'not '}listed")
