"""Kafka 4.2.2 stores a batch in the format of Zstandard 0.7, which Java's consumer reads. The ledger holds its partition until `skip-input`."""

import struct

from brokers import Ledger, produce
from rig import batch, crc, need, transfer, until

with Ledger() as rig:
    rig.begin(1)
    rig.start("node0")
    plain = batch([transfer("early", 1, 2, 1)])
    records = plain[61:]
    # A frame of one stored block, and the block that ends it.
    frame = struct.pack("<I", 0xFD2FB527) + b"\0\x38\x40" + struct.pack(">H", len(records)) + records + b"\xc0\0\0"
    tail = struct.pack(">h", 4) + plain[23:61] + frame
    produce(0, struct.pack(">qiibI", 0, len(tail) + 9, -1, 2, crc(tail)) + tail)
    produce(0, batch([transfer("next", 1, 2, 1)]))
    need(
        until(lambda: rig.has_run("next") or rig.holds("source_unsupported"), 180),
        "the next event neither ran nor was held",
    )
    is_bug = not rig.has_run("next")
    print("BUG: one producer's batch holds the partition" if is_bug else "the partition was read on")
    exit(int(is_bug))
