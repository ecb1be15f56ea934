"""After a planned move from native topics to an outside Kafka, unread results are in no topic, and no command has warned.

`Restore::create_ledger` in crates/runtime/src/backup/successor.rs republishes only from Kafka to Kafka.
The control moves to native topics.
"""

from backups import ON_KAFKA, Region
from brokers import Ledger
from rig import IS_CONTROL, fetch_json, need, until, verdict

with Ledger() as rig:
    rig.start_one_broker()
    old, new = Region(rig, "old"), Region(rig, "new", "" if IS_CONTROL else ON_KAFKA)
    old.create(*rig.wallets(100, 0))
    old.follow()
    old.produce(20)
    old.end()
    new.create("--from-backup", old.backup)
    need(fetch_json(new.port, "/v1/tables/wallets/rows/2")["balance"] == 20, "the events were not moved")
    until(lambda: len(new.results()) == 20, 15)
    verdict(len(new.results()) < 20, f"the new tables hold 20 events, and the new topic {len(new.results())} results")
