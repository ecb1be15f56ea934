"""A process starts with a token file that was cut to 16 characters, and takes those for the token.

At a start it has no earlier token to compare with. In the control the file is cut while the process runs.
"""

import signal

from rig import IS_CONTROL, PORT, Rig, bearer, call, until, verdict

with Rig() as rig:
    prefix = rig.serve_with_tokens(["read"])["read"][:16]
    (rig.dir / "e/read.token").write_text(prefix)
    if not IS_CONTROL:
        rig.kill("serve", how=signal.SIGTERM)
        rig.serve()
    gets_in = until(lambda: call(PORT, "/v1/status", headers=bearer(prefix), timeout=60)[0] == 200, 5)
    verdict(gets_in, f"the token's first 16 characters {'get' if gets_in else 'do not get'} in")
