"""A restore is interrupted, and an earlier moment is restored into the same store. New records are then deleted within seconds.

`Shelf::find_cut` in crates/checkpoints/src/topics/retention.rs goes by the segments that the first attempt left.
The control has no first attempt.
"""

import shutil
import signal
import time

from backups import Region
from rig import IS_CONTROL, Rig, eventually, need, verdict

RETENTION_S, OFTEN = 30, "checkpoint_interval_ms = 500\n"


def segments(folder):
    return len(list(folder.glob("topics/records/*.segment")))


with Rig() as rig:
    old, new = (Region(rig, name, f"{OFTEN}[topics]\nretention_seconds = {RETENTION_S}") for name in ("old", "new"))
    old.create(*rig.wallets(10**6, 0))
    old.follow()
    early = old.pay()["epoch"]
    for _ in range(1000):
        old.pay()
    old.back_up_a_checkpoint()
    old.await_backup(old.pay()["epoch"])
    old.stop()
    store = new.dir / "store"

    def is_interrupted():
        shutil.rmtree(store, ignore_errors=True)
        rig.spawn("init", "init", "--config", new.config, "--from-backup", old.backup)
        while 2 * segments(store) <= segments(old.backup) and not rig.has_ended("init"):
            time.sleep(0.001)
        rig.kill("init", how=signal.SIGTERM)
        return not (store / "ledger.json").exists()

    if not IS_CONTROL:
        eventually(is_interrupted, "a restore is interrupted in time")
    new.create("--from-backup", old.backup, "--epoch", early)
    for _ in range(RETENTION_S + 5):
        new.pay()
        time.sleep(1)
    began = time.monotonic()
    for _ in range(10):
        new.produce(2)
        time.sleep(0.5)
    left, age = len(new.results()), time.monotonic() - began
    need(age < RETENTION_S, "the events took too long")
    verdict(left < 20, f"{left} of 20 results are left after {age:.0f} s, with a retention of {RETENTION_S} s")
