"""A token's file is rewritten, and the write stops after 16 characters, as on a full disk. That prefix becomes the token.

A token file has no mark of its end. The control cuts it to 15 characters, which is refused as too short.
"""

from rig import IS_CONTROL, PORT, Rig, bearer, call, need, until, verdict

with Rig() as rig:
    token = rig.serve_with_tokens(["read"])["read"]
    prefix = token[: 15 if IS_CONTROL else 16]

    def status_with(secret):
        return call(PORT, "/v1/status", headers=bearer(secret), timeout=60)[0]

    need((status_with(token), status_with(prefix)) == (200, 401), "the token does not work")
    (rig.dir / "e/read.token").write_text(prefix)
    until(lambda: status_with(prefix) == 200, 20)
    whole, part = status_with(token), status_with(prefix)
    verdict(part == 200, f"the whole token gets {whole}, and its first {len(prefix)} characters get {part}")
