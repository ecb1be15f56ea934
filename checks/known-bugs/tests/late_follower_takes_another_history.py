"""An embedded ledger is put back from an older copy, and trims its log before a follower runs. Its backup gives up the later events.

That follower cannot compare the log with the backup, and takes it for a gap. In the control it runs from the start.
"""

import os
import shutil
import time

from backups import Region
from rig import IS_CONTROL, PORT, Rig, call, eventually, fetch_json, is_saved, must, transfer, until, verdict


def pay(id):
    return fetch_json(PORT, "/v1/streams/transfers/events", transfer(id, 1, 2, 1))["epoch"]


with Rig() as rig:
    old = Region(rig, "old")
    text = '[checkpoints]\nurl = "checkpoints"\n[tuning]\ncheckpoint_interval_ms = 600000\n'
    old.config.write_text(text + f'[[nodes]]\nname = "embedded"\nshard = 0\ndir = "."\nhttp = "127.0.0.1:{PORT}"\n')
    rig.serve(*rig.wallets(10**6, 0), folder="old")
    pay("first")
    rig.kill("serve")
    shutil.copytree(old.dir, rig.dir / "copy")
    rig.serve(folder="old")
    old.start_follower()
    old.await_backup(pay("only-in-the-backup"))
    rig.kill("serve", "old-follower")
    shutil.rmtree(old.dir)
    (rig.dir / "copy").rename(old.dir)
    rig.serve(folder="old")
    if IS_CONTROL:
        old.start_follower()
        eventually(lambda: "has lost epochs that its backup holds" in rig.log("old-follower"), "the follower objects")
    for turn in range(10):
        # The log is trimmed in whole files of 16 or 32 MiB.
        for _ in range(20 if turn < 5 else 0):
            call(PORT, "/v1/streams/transfers/events", os.urandom(450_000).hex())
        epoch = pay(f"other-{turn}")
        eventually(is_saved, "a checkpoint is taken")
        time.sleep(1)
    if not IS_CONTROL:
        old.start_follower()
    until(lambda: old.reach() >= epoch, 30)
    rig.kill("serve", "old-follower")
    must("snapshot", "export", "--from-backup", old.backup, "--out", rig.dir / "export")
    is_kept = "only-in-the-backup" in (rig.dir / "export/entries.csv").read_text()
    verdict(not is_kept, f"the backup's latest moment {'has' if is_kept else 'lacks'} the event that only it held")
