"""A Kafka client that was idle while all nodes were replaced at once never finds the new ones.

A leaving node names its successors only to clients that ask in time. The control lists the new node from the start.
"""

from confluent_kafka import Producer
from rig import IS_CONTROL, KAFKA, PATIENCE_S, Rig, are_ready, eventually, must, need, transfer, verdict


def is_delivered(producer: Producer, id: str, seconds: float) -> bool:
    errors: list[object] = []
    producer.produce("transfers", transfer(id, 1, 2, 1), on_delivery=lambda error, _: errors.append(error))
    producer.flush(seconds)
    return errors == [None]


with Rig() as rig:
    rig.write(logs=[0], nodes={0: 0}, tuning="memory_mib = 512", native=True)
    rig.create(*rig.wallets(100, 0))
    servers = ",".join(f"127.0.0.1:{KAFKA + node}" for node in range(2 if IS_CONTROL else 1))
    producer = Producer({"bootstrap.servers": servers, "enable.idempotence": True, "log_level": 0})
    need(is_delivered(producer, "before", PATIENCE_S), "the first event was not delivered")
    rig.write(logs=[0], nodes={1: 0}, tuning="memory_mib = 512", native=True)
    rig.start("node1")
    must("layout", "apply", "--config", rig.config)
    eventually(lambda: rig.has_ended("node0") and are_ready(1), "the new node has taken over")
    is_bug = not is_delivered(producer, "after", 20)
    verdict(is_bug, "the producer delivered nothing for 20 s" if is_bug else "the producer found the new node")
