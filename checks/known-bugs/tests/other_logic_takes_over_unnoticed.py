"""A Rust build that charges another fee takes over under the same version, since no sample of the ledger's events is a charge.

Builds are compared only on samples and on the events since the last checkpoint (crates/runtime/src/samples). In the control, the first
build has run a charge, and the second is refused.
"""

import os
import signal

from rig import IS_CONTROL, PORT, Rig, call, eventually, fetch_json, need, verdict
from sql import checkpoint

CHARGE = '{"account": 1}'

with Rig() as rig:
    rig.serve()
    fetch_json(PORT, "/v1/streams/probes/events", "{}")
    if IS_CONTROL:
        fetch_json(PORT, "/v1/streams/charges/events", CHARGE)
    checkpoint()
    rig.kill("serve", how=signal.SIGTERM)
    rig.binary = rig.rebuild()
    os.environ["SPECIMEN_HOTFIX"] = "1"
    rig.spawn("other", "serve", "--dir", rig.config.parent, "--listen", f"127.0.0.1:{PORT}", "--memory-mib", 512)
    eventually(lambda: rig.has_ended("other") or call(PORT, "/readyz")[0] == 200, "the other build runs or ends")
    if rig.has_ended("other"):
        need("hotfix" in rig.log("other"), rig.log("other"))
        verdict(False, "the other build was refused")
    fee = fetch_json(PORT, "/v1/streams/charges/events", '{"account": 2}')["charged"]
    verdict(fee != 10, f"the same version now charges {fee}, where its fee was 10")
