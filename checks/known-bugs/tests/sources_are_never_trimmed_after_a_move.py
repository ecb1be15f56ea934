"""A ledger that trimmed its sources fails over on the same topics. The new ledger never trims them, and does not say so.

crates/ledgerline/src/commands/from_backup.rs does not call `bequeath_sources`. The control only restarts the old ledger.
"""

from confluent_kafka.admin import AdminClient

from backups import BROKER, ON_KAFKA, Region
from brokers import Ledger, produce
from native import consume
from rig import IS_CONTROL, PATIENCE_S, batch, eventually, fetch_json, need, transfer, until, verdict

MORE = f"checkpoint_interval_ms = 1000\n{ON_KAFKA}trim_sources_after_seconds = 5"


def is_trimmed(region, id, seconds):
    produce(0, batch([transfer(id, 1, 2, 1)]))
    fetch_json(region.port, f"/v1/tables/entries/rows/{id}")
    return until(lambda: region.pay() and not consume("transfers", BROKER), seconds)


with Ledger() as rig:
    rig.start_one_broker()
    old, new = Region(rig, "old", MORE), Region(rig, "new", MORE)
    old.create(*rig.wallets(10**6, 0))
    old.follow()
    need(is_trimmed(old, "before", PATIENCE_S), "the old ledger does not trim")
    old.await_backup(old.checkpoint())
    old.stop()
    if IS_CONTROL:
        old.start()
        verdict(not is_trimmed(old, "after", 45), "the old ledger was restarted")
    need(old.fence()[0] == 0, "the fence failed")
    admin = AdminClient({"bootstrap.servers": f"127.0.0.1:{BROKER}", "log_level": 0})

    def written():
        return [name for name in admin.list_topics(timeout=60).topics if name.endswith((".results", ".posted"))]

    for deletion in admin.delete_topics(written()).values():
        deletion.result()
    eventually(lambda: not written(), "the results topics are gone")
    new.create("--from-backup", old.backup, "--start", "export")
    is_bug = not is_trimmed(new, "after", 45)
    verdict(
        is_bug, f"45 s after it ran, with a setting of 5 s, the event is {'still' if is_bug else 'not'} in its source"
    )
