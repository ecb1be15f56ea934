"""While events wait for a schema registry that is down, `status` says that results flow.

`HOLDING_ALERTS` in crates/runtime/src/status/flow.rs lacks `schema_awaited`. In the control the registry is up.
"""

from confluent_kafka import Producer

from rig import IS_CONTROL, KAFKA, PORT, Rig, call, eventually, verdict
from stand_ins import Registry

registry = Registry()
registry.is_up = IS_CONTROL
with Rig() as rig:
    rig.write(logs=[0], shards=[0], tuning="memory_mib = 512" + registry.section, native=True)
    rig.create()
    producer = Producer({"bootstrap.servers": f"127.0.0.1:{KAFKA}", "log_level": 0})
    producer.produce("transfers", registry.event(1), partition=0)
    eventually(
        lambda: producer.flush(1) == 0 or "schema_awaited" in call(PORT, "/v1/status")[1], "the event runs or waits"
    )
    waits, state = producer.flush(3) > 0, rig.overview()["results"]["state"]
    verdict(waits and state == "flowing", f"the event {'waits' if waits else 'was taken'}, and the state is `{state}`")
