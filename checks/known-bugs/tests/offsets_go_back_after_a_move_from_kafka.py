"""A ledger that began amid a Kafka topic moves to native topics. New events then get offsets that earlier ones had.

A native topic continues at the count of results (crates/engine/src/topics/intake.rs). The control's source begins empty.
"""

import struct

from backups import ON_KAFKA, Region
from brokers import Ledger, insist
from rig import IS_CONTROL, eventually, string, verdict

with Ledger() as rig:
    rig.start_one_broker()
    old, new = Region(rig, "old", ON_KAFKA), Region(rig, "new")
    topic = struct.pack(">i", 1) + string("transfers") + struct.pack(">ihiiib", 24, 1, 0, 0, 15000, 0)
    insist("the source was not created", 0, 19, 2, topic, 10 + len("transfers"), fine=(0, 36))
    if not IS_CONTROL:
        old.produce(7)
    old.create("--start", "latest", "--fix-topics")
    old.follow()
    old.produce(10)
    eventually(lambda: len(old.results()) == 10, "the events have run")
    last = old.results()[-1]["offset"]
    old.end()
    new.create("--from-backup", old.backup)
    new.produce(1)
    eventually(new.results, "the new event has run")
    first = new.results()[-1]["offset"]
    verdict(first <= last, f"the old ledger's last event had offset {last}, and the new one's first has {first}")
