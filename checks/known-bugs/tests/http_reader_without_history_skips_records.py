"""After a failover, an HTTP reader of an output that sends no `history` skips records, if the new end has passed its offset.

The control sends the `history` of its last page, and is told.
"""

import json

from backups import Region
from rig import IS_CONTROL, Rig, call, eventually, fetch_json, need, verdict

PATH = "/v1/outputs/narrow/partitions/0/records?wait_ms=2000&offset="


def emit(region, count):
    return region.post(json.dumps({"count": count, "bytes": 1, "is_wide": False}), "mailings")


with Rig() as rig:
    old, new = Region(rig, "old"), Region(rig, "new")
    old.create()
    old.follow()
    rig.kill("old-follower")
    emit(old, 20)
    eventually(lambda: fetch_json(old.port, PATH + "0")["next_offset"] == 20, "the reader has all records")
    history = fetch_json(old.port, PATH + "0")["history"]
    old.stop()
    need(old.fence()[0] == 0, "the fence failed")
    new.create("--from-backup", old.backup)
    emit(new, 25)
    eventually(lambda: fetch_json(new.port, PATH + "0")["next_offset"] == 25, "the new records are there")
    status, _ = call(new.port, PATH + (f"20&history={history}" if IS_CONTROL else "20"), timeout=60)
    verdict(status == 200, f"a reader that has seen none of the new ledger's first 20 records got {status} beyond them")
