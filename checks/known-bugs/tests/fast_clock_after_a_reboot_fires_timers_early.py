"""An embedded ledger's machine reboots with its clock two days ahead, and it at once fires a timer that is due tomorrow.

That cannot be told from an outage of two days. The control's clock is right.
"""

import json
import signal

from rig import IS_CONTROL, PORT, Rig, fetch_json, until, verdict

with Rig() as rig:
    rig.serve()
    fetch_json(PORT, "/v1/streams/charges/events", json.dumps({"account": 1, "next_ms": 86_400_000}))
    rig.kill("serve", how=signal.SIGTERM)
    [note] = (rig.dir / "e").rglob("boot-time")
    note.write_text("another-" + note.read_text())  # It begins with the boot's id.
    rig.serve(clock_s=0 if IS_CONTROL else 2 * 86_400)
    is_bug = until(lambda: fetch_json(PORT, "/v1/tables/accounts/rows/1")["charged"] > 10, 20)
    verdict(is_bug, f"tomorrow's timer has {'' if is_bug else 'not '}fired")
