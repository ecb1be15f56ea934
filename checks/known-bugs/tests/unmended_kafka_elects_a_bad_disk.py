"""Kafka as Apache publishes it erases acknowledged events from all three brokers, if all crash and the last has a flipped bit.

So it does if that broker's disk is empty (`empty`). With `mended`, this runs the Kafka that we start, and must end with 0.
"""

import os
import shutil
import sys

from rig import eventually, transfer, verdict
from triple import Triple

EVENTS = 20
# Unmended 4.2 may also leave the partition without a leader for minutes after a disk was emptied, which hides the loss.
os.environ["LEDGERLINE_KAFKA"] = (
    "4.2" if "mended" in sys.argv else "4.4-unmended" if "empty" in sys.argv else "4.2-unmended"
)
with Triple() as rig:
    rig.begin()

    def segment(broker):
        return rig.dir / f"broker{broker}/data/transfers-0/{0:020}.log"

    for n in range(EVENTS):
        eventually(lambda n=n: rig.produce(transfer(f"t{n}", 1, 2, 1)), "an event is acknowledged")
    rig.await_in_sync(0, 1, 2)
    rig.kill("broker0")
    rig.await_in_sync(1, 2)
    rig.kill("broker1")
    rig.await_in_sync(2)
    rig.kill("broker2")
    if "empty" in sys.argv:
        shutil.rmtree(rig.dir / "broker2")
    else:
        damaged = bytearray(segment(2).read_bytes())
        damaged[100] ^= 1
        segment(2).write_bytes(damaged)
    if "empty" in sys.argv:
        # If the empty broker returns last, published Kafka leaves the partition without a leader, which hides the loss.
        rig.start_brokers([2])
        eventually(lambda: 2 in rig.metadata(2)[0], "the empty broker is back")
        rig.start_brokers([0, 1])
    else:
        rig.start_brokers()
    # Only once this is acknowledged have the brokers been through an election, whatever old metadata they show.
    eventually(lambda: rig.produce(transfer("last", 1, 2, 1)), "the partition takes events again")
    rig.await_in_sync(0, 1, 2)
    copies = [segment(broker).read_bytes() for broker in range(3)]
    lost = sum(all(f'"t{n}"'.encode() not in copy for copy in copies) for n in range(EVENTS))
    verdict(lost, f"{lost} of {EVENTS} acknowledged events are on no broker any more")
