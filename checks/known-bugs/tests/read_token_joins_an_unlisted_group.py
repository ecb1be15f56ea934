"""A `read` token can join a group that no limited token has, and so take records from its consumers.

Groups do not record who uses them. In the control the group is listed for a limited token.
"""

import signal
import struct

from native import LISTEN, Client
from rig import IS_CONTROL, Rig, need, string, until, verdict

LISTING = """
[[security.tokens.limited]]
streams = ["transfers"]
groups = ["billing"]
write = { file = "write.token" }
"""
with Rig() as rig:
    token = rig.serve_with_tokens(["read", "write"], *LISTEN)["read"]
    if IS_CONTROL:
        rig.kill("serve", how=signal.SIGTERM)
        rig.config.write_text(rig.config.read_text() + LISTING)
        rig.serve(*LISTEN)
    client = Client()
    client.call(17, 1, string("PLAIN"))
    login = b"\0token\0" + token.encode()
    need(client.call(36, 0, struct.pack(">i", len(login)) + login)[:2] == b"\0\0", "the token does not work")
    join = string("billing") + struct.pack(">i", 10_000) + string("") + string("consumer")
    join += struct.pack(">i", 1) + string("range") + struct.pack(">i", 0)
    is_member = until(lambda: client.call(11, 0, join)[:2] == b"\0\0", 20)
    verdict(is_member, f"the reader was {'let into' if is_member else 'kept out of'} the group")
