"""A `read` token can commit offsets for any consumer group, so that its consumers skip results. The control has a `metrics` token."""

import struct

from native import LISTEN, Client
from rig import IS_CONTROL, Rig, string, until, verdict

with Rig() as rig:
    token = rig.serve_with_tokens(["read", "metrics"], *LISTEN)["metrics" if IS_CONTROL else "read"]
    client = Client()
    client.call(17, 1, string("PLAIN"))
    login = b"\0token\0" + token.encode()
    commit = string("billing") + struct.pack(">i", -1) + string("") + struct.pack(">qi", -1, 1)
    commit += string("transfers.results") + struct.pack(">iiq", 1, 0, 1000) + string("")
    is_in = client.call(36, 0, struct.pack(">i", len(login)) + login)[:2] == b"\0\0"
    is_bug = is_in and until(lambda: client.call(8, 2, commit)[-2:] == b"\0\0", 20)
    verdict(is_bug, f"the commit for another's group was {'taken' if is_bug else 'refused'}")
