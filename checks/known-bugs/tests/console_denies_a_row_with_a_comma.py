"""The console cannot look up a composite key with a comma in a column. It advises `%2C`, and then denies that the row exists.

`lookUp` in crates/server/console/main.js escapes the typed key as a whole. The control's key has no comma.
"""

import json

from browser import Browser
from rig import IS_CONTROL, PORT, Rig, eventually, fetch_json, until, verdict

OWNER = "Meyer Hans" if IS_CONTROL else "Meyer, Hans"
with Rig() as rig:
    rig.serve()
    fetch_json(PORT, "/v1/streams/fills/events", json.dumps({"owner": OWNER, "from": 1, "count": 1, "bytes": 5}))
    key = OWNER.replace(",", "%2C") + ",1"
    fetch_json(PORT, "/v1/tables/lines/rows/" + key.replace(" ", "%20"))
    page = Browser(rig)
    eventually(lambda: page.shows("ledger"), "the console has loaded")

    def look_up():
        page.submit("lookup", table="lines", key=key)
        return until(lambda: "xxxxx" in page.text("row") or "has no row" in page.text("row-note"), 10)

    eventually(look_up, "the console has an answer")
    verdict("xxxxx" not in page.text("row"), f"the row exists, and the console says: {page.text('row-note')}")
