"""An embedded ledger loses its order log and starts over. It does not wait out the idempotency window, so a retry pays again.

`import` in crates/server/src/embedded/mod.rs waits only for a final export. The control makes one, and has a short window.
"""

import shutil
import time

from rig import IS_CONTROL, PORT, Rig, eventually, fetch_json, is_saved, must, verdict

WINDOW_S = 10 if IS_CONTROL else 120


def pay():
    return fetch_json(PORT, "/v1/streams/charges/events", '{"account": 1}', {"Idempotency-Key": "once"})["charged"]


with Rig() as rig:
    for folder in "old", "new":
        (rig.dir / folder).mkdir()
        text = f'[checkpoints]\nurl = "checkpoints"\n[tuning]\nidempotency_window_s = {WINDOW_S}\n'
        text += f'[[nodes]]\nname = "embedded"\nshard = 0\ndir = "."\nhttp = "127.0.0.1:{PORT}"\n'
        (rig.dir / folder / "ledgerline.toml").write_text(text)
    rig.serve(folder="old")
    sent, first = time.monotonic(), pay()
    eventually(is_saved, "a checkpoint is taken")
    rig.kill("serve")
    if not IS_CONTROL:
        shutil.rmtree(rig.dir / "old/order-log")
    must(
        "snapshot",
        "export",
        "--config",
        rig.config,
        "--final" if IS_CONTROL else "--accept-missing-events",
        "--out",
        rig.dir / "export",
    )
    rig.serve("--from", rig.dir / "export", folder="new")
    if time.monotonic() - sent >= WINDOW_S:
        verdict(False, "the new ledger waited the window out")
    again = pay()
    verdict(again != first, f"the request left {first} charged, and its retry {again}")
