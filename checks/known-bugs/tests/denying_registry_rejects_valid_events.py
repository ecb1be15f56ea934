"""A schema registry that denies a schema's id for about 90 s has that schema's events rejected for good.

Its answer is then logged as final. The control's registry has the schema after 5 s.
"""

import json

from confluent_kafka import Producer

from native import consume
from rig import IS_CONTROL, KAFKA, Rig, eventually, verdict
from stand_ins import Registry

registry = Registry()
registry.has_schemas = False
with Rig() as rig:
    rig.write(logs=[0], shards=[0], tuning="memory_mib = 512" + registry.section, native=True)
    rig.create(*rig.wallets(10, 0))
    producer = Producer({"bootstrap.servers": f"127.0.0.1:{KAFKA}", "log_level": 0})
    producer.produce("transfers", registry.event(1), partition=0)
    producer.flush(5 if IS_CONTROL else 200)
    registry.has_schemas = True
    eventually(lambda: producer.flush(1) == 0 and consume("transfers.results"), "the event has a result")
    result = json.loads(consume("transfers.results")[0])
    verdict("has no schema" in result.get("detail", ""), f"the event was {result['status']}: {result.get('detail')}")
