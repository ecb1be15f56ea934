"""An `f64` field of a JSON event can arrive as the next double, and not the one that was sent.

serde_json lacks its feature `float_roundtrip`, which would change replays. The control's number has few digits.
"""

import json

from rig import IS_CONTROL, PORT, Rig, fetch_json, verdict

SENT = 250.25 if IS_CONTROL else 250.28971962616822
with Rig() as rig:
    rig.serve()
    result = fetch_json(PORT, "/v1/streams/probes/events", json.dumps({"number": SENT}))
    verdict(result["number"] != SENT, f"{SENT} was read as {result['number']}")
