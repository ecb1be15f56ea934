"""A role's token file is emptied, and its token still gets in, since an empty file is taken for a failed renewal.

The control writes another token into the file.
"""

import secrets

from rig import IS_CONTROL, PORT, Rig, bearer, call, until, verdict

with Rig() as rig:
    token = rig.serve_with_tokens(["read"])["read"]

    def status():
        return call(PORT, "/v1/status", headers=bearer(token), timeout=60)[0]

    (rig.dir / "e/read.token").write_text(secrets.token_hex(24) + "\n" if IS_CONTROL else "")
    until(lambda: status() == 401, 12)
    verdict(status() == 200, f"the removed token gets {status()}")
