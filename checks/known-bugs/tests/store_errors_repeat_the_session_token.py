"""If the checkpoint store's refusal repeats the session token, as S3's `SignatureDoesNotMatch` can, the node logs it.

The errors of crates/checkpoints/src/objects.rs keep the response's body. In the control the body has no token.
"""

import re
import secrets
import time

from rig import IS_CONTROL, Rig, eventually, verdict
from stand_ins import serve_http

SECRETS = {name: secrets.token_hex(24) for name in ("access_key_id", "secret_access_key", "session_token")}


def refuse(request):
    signed = "" if IS_CONTROL else f"x-amz-security-token:{request.headers['x-amz-security-token']}"
    return 403, f"<Error><Code>SignatureDoesNotMatch</Code><CanonicalRequest>{signed}</CanonicalRequest></Error>"


with Rig() as rig:
    store = f'url = "s3://bucket/ledger"\nendpoint = "{serve_http(refuse)}"\nregion = "us-east-1"\n[checkpoints.credentials]\n'
    for name, secret in SECRETS.items():
        (rig.dir / name).write_text(secret + "\n")
        store += f'{name} = {{ file = "{name}" }}\n'
    rig.write()
    rig.config.write_text(rig.config.read_text().replace('url = "store"\n', store))
    rig.start("node0")
    eventually(lambda: re.search("403 Forbidden|SignatureDoesNotMatch", rig.log("node0")), "the node logs the refusal")
    time.sleep(1)
    is_logged = SECRETS["session_token"] in rig.log("node0")
    verdict(is_logged, f"the session token is {'' if is_logged else 'not '}in the node's log")
