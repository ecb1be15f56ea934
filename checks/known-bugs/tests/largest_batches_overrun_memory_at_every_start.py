"""One request with a batch of 200,000 records for each of 24 partitions takes a node past its limit, and again in its replay.

`ProducedIntake::cut` in crates/engine/src/topics/intake.rs always takes a whole batch, where `Budget::fit` counts on 512
events. The control sends the same records in batches of 5,000.
"""

import contextlib

from memory import MEMORY_MIB, Watch, judge_with_replay
from native import Client
from rig import IS_CONTROL, Rig, batch, eventually

RECORDS = 5000 if IS_CONTROL else 200_000
with Rig() as rig:
    rig.write(logs=[0], shards=[0], tuning=f"memory_mib = {MEMORY_MIB}", native=True)
    rig.create()
    watch, client = Watch(rig.running["node0"]), Client()
    eventually(lambda: client.produce("transfers", dict.fromkeys(range(24), batch([b""]))), "every partition is served")
    batches = dict.fromkeys(range(24), batch([b""] * RECORDS, compress=True))
    with contextlib.suppress(OSError):
        for _ in range(200_000 // RECORDS):
            client.produce("transfers", batches)
    judge_with_replay(rig, "node0", watch)
