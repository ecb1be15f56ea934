"""`POST /v1/checkpoints` gives no answer for minutes if another shard cannot write to the store. It promises 503 after 10 s.

`Gateway::checkpoint` in crates/runtime/src/gateway/mod.rs gives up early only if this node's own upload has failed.
Here the store's folder becomes read-only for the other node alone. In the control it stays writable.
"""

import subprocess

from rig import BIN, IS_CONTROL, PORT, Rig, are_ready, call, eventually, is_answered, is_saved, must, verdict

with Rig() as rig:
    rig.write(logs=[0], shards=(0, 1), tuning="memory_mib = 512")
    must("init", "--config", rig.config)
    rig.start("log0", "node0")
    rig.binary = "unshare"
    rig.spawn("node1", "--mount", BIN, "node", "--config", rig.config, "--name", "node1")
    eventually(lambda: are_ready(0, 1) and is_saved(), "a checkpoint is taken")
    if not IS_CONTROL:
        within = ["nsenter", "--mount", "--target", str(rig.running["node1"].pid)]
        subprocess.run([*within, "mount", "-o", "bind,ro", rig.dir / "store", rig.dir / "store"], check=True)
    eventually(lambda: is_answered(0), "an event is answered")
    status, text = call(PORT, "/v1/checkpoints", "", timeout=30)
    verdict("TimeoutError" in text, f"within 30 s, the request got {status or 'no answer'}")
