"""A librdkafka group with `client.rack` rebalances when a node fails, since its partitions' racks change.

Only Java's clients get a stand-in for a node that is down. The control sets no rack.
"""

import struct
from collections.abc import Callable

from confluent_kafka import Consumer
from native import Client
from rig import IS_CONTROL, KAFKA, PATIENCE_S, Rig, need, string, until, verdict

with Rig() as rig:
    rig.write(shards=(0, 0, 0), tuning="memory_mib = 512", native=True)
    rig.assign_zones(**{f"{role}{n}": f"z{n}" for role in ("log", "node") for n in range(3)})
    rig.create(*rig.wallets(100, 0))
    settings = {
        "bootstrap.servers": ",".join(f"127.0.0.1:{KAFKA + n}" for n in range(3)),
        "group.id": "g",
        "log_level": 0,
        "topic.metadata.refresh.interval.ms": 100,
        "metadata.max.age.ms": 60_000,
    }
    member = Consumer(settings | ({} if IS_CONTROL else {"client.rack": "z1"}))
    calls: list[str] = []
    member.subscribe(
        ["transfers.results"],
        on_assign=lambda *_: calls.append("assigned"),
        on_revoke=lambda *_: calls.append("revoked"),
    )

    def poll_until(test: Callable[[], bool], seconds: float) -> bool:
        return until(lambda: not member.poll(0.1) and test(), seconds)

    need(poll_until(lambda: "assigned" in calls, PATIENCE_S), "the consumer got no partitions")
    poll_until(lambda: False, 5)
    calls.clear()
    (port,) = struct.unpack(">i", Client().call(10, 0, string("g"))[-4:])
    rig.kill(f"node{port - KAFKA}")
    has_rebalanced = poll_until(lambda: "revoked" in calls, 20)
    verdict(has_rebalanced, f"after its coordinator was killed, the consumer's partitions were {calls or 'kept'}")
