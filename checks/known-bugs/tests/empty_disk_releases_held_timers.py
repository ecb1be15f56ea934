"""Timers that are held after a restore onto fast clocks fire early, once a node starts on an empty folder while its sibling is down.

Only the nodes' folders record the hold. Checkpoints are dated by the fast clocks meanwhile, so `Reckoning::after_date` in
crates/runtime/src/calendar finds no gap. The control keeps the folder.
"""

import shutil

from backups import Region
from rig import IS_CONTROL, PORT, Rig, are_ready, call, eventually, must, need, until, verdict
from sql import application, apply, checkpoint

HOLDS = """
CREATE TABLE fired (id text PRIMARY KEY);
CREATE PROCEDURE expire(_id text) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO fired VALUES (_id); END $$;
CALL ledgerline.stream('expire');
CREATE PROCEDURE hold(_id text) LANGUAGE plpgsql AS $$
BEGIN CALL ledgerline.set_timer('expire', _id, now() + interval '24 hours', ROW(_id)); END $$;
CALL ledgerline.stream('hold');
"""
# So long a gap holds timers even on a machine that runs NTP.
AHEAD_S = 10 * 86_400


def start(rig, *names):
    for name in names:
        role = "log-server" if name.startswith("log") else "node"
        rig.spawn(name, role, "--config", rig.config, "--name", name, clock_s=AHEAD_S)


def has_fired():
    return call(PORT, "/v1/tables/fired/rows/a")[0] == 200


with Rig() as rig:
    old = Region(rig, "old")
    old.create(application(rig, HOLDS))
    old.follow()
    old.post('{"id":"a"}', "hold")
    old.back_up_a_checkpoint()
    old.stop()
    need(old.fence()[0] == 0, "the backup was not fenced")

    rig.write(logs=[0], tuning="memory_mib = 512\n[order_log]\nlanes = 1", native=True)
    must("init", "--config", rig.config, "--from-backup", old.backup)
    start(rig, "log0", "node0", "node1")
    eventually(lambda: are_ready(0, 1), "the nodes are ready")
    eventually(lambda: "timers_held" in call(PORT, "/v1/status")[1], "timers are held")
    apply("hold", [{"id": "b"}])
    checkpoint()
    need(not has_fired(), "the timer fired at the restore")

    rig.kill("node0", "node1")
    if not IS_CONTROL:
        shutil.rmtree(rig.dir / "node0")
    start(rig, "node0")
    eventually(lambda: are_ready(0), "the node is ready")
    is_early = until(has_fired, 15)
    verdict(is_early, f"a timer that is due in 24 hours has {'' if is_early else 'not '}fired")
