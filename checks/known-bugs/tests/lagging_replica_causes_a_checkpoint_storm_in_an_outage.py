"""While the checkpoint store takes no writes, a replica that falls behind makes its sibling take a checkpoint for every few events.

`Replica::pace` in crates/engine/src/replica/mod.rs wants a checkpoint while any live peer has much to save. A replica that has lost
the log repeats its last figure, and only a complete checkpoint would excuse it. The control kills that replica.
"""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from rig import IS_CONTROL, PORT, Rig, call, cut_off, fetch_json, until, verdict
from sql import DOCUMENTS, application, documents

EVENTS, CLIENTS, TRIES = 30, 4, 7
SPREAD = """
CREATE PROCEDURE spread(_key bigint, _body text) LANGUAGE plpgsql AS $$
BEGIN FOR i IN 0..199 LOOP
    INSERT INTO documents VALUES (_key + i, _body) ON CONFLICT (id) DO UPDATE SET body = _body;
END LOOP; END $$;
CALL ledgerline.stream('spread');
"""


def unsaved_mib():
    found = re.search(r"^ledgerline_unsaved_bytes\S* (\S+)", call(PORT + 1, "/metrics")[1], re.MULTILINE)
    return float(found[1]) / 2**20 if found else 0


def write_little():
    for key in range(EVENTS):
        fetch_json(PORT, "/v1/streams/put/events", json.dumps({"key": key, "body": ""}))


def checkpoints(rig):
    return rig.log("node0").count("a checkpoint waits on disk")


def write_much(is_over):
    event = json.dumps(documents([0])[0])
    while not is_over.is_set():
        if call(PORT, "/v1/streams/spread/events", event)[0] != 200:
            is_over.wait(0.1)


def checkpoints_beside_a_straggler(rig):
    "How many the tiny events cause. It is none if the replica was cut off at a moment when it had little to save."
    is_over = Event()
    with ThreadPoolExecutor(CLIENTS) as clients:
        for _ in range(CLIENTS):
            clients.submit(write_much, is_over)
        until(lambda: checkpoints(rig) > 1 and unsaved_mib() > 1, 2)
        if IS_CONTROL:
            rig.kill("node1")
        else:
            cut_off("node1", PORT + 40)
        is_over.set()
    # A dead replica's last figure counts for a moment too.
    trusted_until = time.monotonic() + 4
    while time.monotonic() < trusted_until:
        write_little()
        if not IS_CONTROL and unsaved_mib() <= 1:
            return 0
    before = checkpoints(rig)
    write_little()
    return checkpoints(rig) - before


with Rig() as rig:
    # With so little memory, the nodes soon keep their checkpoints on their own disks.
    rig.write(logs=[0], tuning="memory_mib = 64\nallow_exceeding_memory = true\ncheckpoint_mib = 1")
    rig.create(application(rig, DOCUMENTS + SPREAD))
    write_little()
    # The mount lives only in the script's namespace.
    subprocess.run(["mount", "--bind", "-o", "ro", rig.dir / "store", rig.dir / "store"], check=True)
    for _ in range(TRIES):
        taken = checkpoints_beside_a_straggler(rig)
        if IS_CONTROL or unsaved_mib() > 1:
            break
        subprocess.run(["nft", "delete table inet cuts"], check=True)
        # It answers once it has caught up.
        call(PORT + 1, "/v1/streams/put/events", '{"key": 0, "body": ""}', timeout=3)
    verdict(
        taken >= 3,
        f"{EVENTS} tiny events caused {taken} checkpoints, while the replica reported {unsaved_mib():.1f} MiB to save",
    )
