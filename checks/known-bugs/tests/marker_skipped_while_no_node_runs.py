"""While no node runs, a transaction's coordinator is upgraded to Kafka 4.4, skips the marker of an abort, and is downgraded again.
No node has seen that version, and the producer keeps its epoch, as librdkafka does. The log shows one committed transaction, so the aborted event runs.
The control's Kafka 4.4 is mended."""

import signal
import struct
import time

from brokers import Ledger, ask, insist, produce
from rig import IS_CONTROL, batch, crc, need, string, transfer, until

ID = string("producer")
with Ledger() as rig:
    rig.begin(
        2,
        {
            "transfers": (1, 24, {"flush.messages": "1", "retention.ms": "-1"}),
            "__transaction_state": (
                0,
                4,
                {"cleanup.policy": "compact", "flush.messages": "1", "min.insync.replicas": "1"},
            ),
        },
    )

    def run_coordinator(version):
        rig.kill("broker0", how=signal.SIGTERM)
        rig.start_kafka("broker0", version=version)

    def send(id, sequence):
        insist(
            "no transaction began",
            0,
            24,
            0,
            ID + producer + struct.pack(">i", 1) + string("transfers") + struct.pack(">ii", 1, 0),
            18 + len("transfers"),
        )
        plain = batch([transfer(id, 1, 2, 1)], producer=(*struct.unpack(">qh", producer), sequence))
        tail = struct.pack(">h", 0x10) + plain[23:]
        produce(1, plain[:17] + struct.pack(">I", crc(tail)) + tail, ID)

    def end(commits):
        insist("the transaction did not end", 0, 26, 0, ID + producer + bytes([commits]), 4)

    def is_alone():
        return ask(0, 3, 1, struct.pack(">i", 0))[:4] == struct.pack(">i", 1)

    run_coordinator("4.4" if IS_CONTROL else "4.4-unmended")
    producer = insist("no producer id", 0, 22, 0, ID + struct.pack(">i", 600000), 4)[6:16]
    send("aborted", 0)
    rig.kill("broker1")
    need(until(is_alone, 120), "the source kept its leader")
    end(False)
    time.sleep(3)
    rig.start_kafka("broker1")
    send("committed", 1)
    end(True)
    time.sleep(1)
    run_coordinator("4.2")
    rig.start("node0")
    need(until(lambda: rig.has_run("committed") or rig.holds(), 180), "the committed event neither ran nor was held")
    is_bug = rig.has_run("aborted")
    print("BUG: an aborted event has run" if is_bug else f"the aborted event has not run; holds: {rig.holds()}")
    exit(int(is_bug))
