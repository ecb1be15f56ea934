"""All brokers crash, and one flipped bit has raised a leader epoch in the longest copy. Mended Kafka elects that copy, which no follower can match."""

import os
import struct

from rig import PORT, eventually, transfer, until, verdict
from triple import Triple

os.environ["LEDGERLINE_KAFKA"] = "4.2"
with Triple() as rig:
    rig.begin()

    def state():
        found = []
        eventually(
            lambda: found.extend(filter(None, (rig.metadata(n)[1].get(("transfers", 0)) for n in range(3)))) or found,
            "a broker answers",
        )
        return max(found, key=lambda it: it.epoch)

    def send(id):
        eventually(lambda: rig.produce(transfer(id, 1, 2, 1)), "an event is acknowledged")

    send("a")
    send("b")
    rig.await_in_sync(0, 1, 2)
    first = state().leader
    rig.kill(f"broker{first}")
    rig.await_in_sync(*{0, 1, 2} - {first})
    send("c")
    rig.server(f"broker{first}", "broker", PORT + first, "--id", first, "--brokers", 3)
    rig.await_in_sync(0, 1, 2)
    rig.kill("broker0")
    rig.await_in_sync(1, 2)
    rig.kill("broker1")
    rig.await_in_sync(2)
    before = state()
    rig.kill("broker2")

    segment = rig.dir / f"broker1/data/transfers-0/{0:020}.log"
    log, starts = bytearray(segment.read_bytes()), [0]
    while starts[-1] < len(log):
        starts.append(starts[-1] + 12 + int.from_bytes(log[starts[-1] + 8 :][:4], "big"))
    # One more batch, which was never acknowledged. Each holds one record.
    log += struct.pack(">q", len(starts) - 1) + log[starts[-2] + 8 :]
    log[starts[1] + 13] ^= 1
    segment.write_bytes(log)
    rig.start_brokers()
    eventually(lambda: (it := state()).leader >= 0 and it.epoch > before.epoch, "a leader is elected")
    is_bug = state().leader == 1 and not until(lambda: rig.produce(transfer("last", 1, 2, 1)), 15)
    verdict(
        is_bug,
        "the damaged copy leads, and the partition takes no events"
        if is_bug
        else "the partition has not stalled under the damaged copy",
    )
