"""The Python client sends a `str` enum as its value, but `find` looks up its name, and so gives no rows.

`_key_text` in examples/clients/python/ledgerline_client/_client.py uses `str()`. The control passes a plain string.
"""

import enum
import sys

from rig import IS_CONTROL, PORT, Rig, need, verdict

sys.path.append("examples/clients/python")
from ledgerline_client import Client


class Name(str, enum.Enum):
    ADA = "ada"


NAME = "ada" if IS_CONTROL else Name.ADA
with Rig() as rig:
    rig.serve(memory_mib=768)
    with Client([f"http://127.0.0.1:{PORT}"]) as client:
        steps = [{"write": [[0, 0], {"name": NAME, "team": 0, "rank": 0}]}]
        result = client.send("scripts", {"tag": "", "table": "users", "leaves": False, "steps": steps}).result()
        need(result["status"] == "applied", result)
        rows = client.find("users_by_name", NAME)["rows"]
    verdict(not rows, f"`find` of the value that was sent gives {rows}")
