"""Sends one Tallyway transfer through Kafka, and prints its result. Needs `confluent-kafka`.

    python3 transfer.py BROKERS ID FROM TO AMOUNT
"""

import json
import sys
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

PATIENCE_SECONDS = 60

brokers, event_id, payer, payee, amount = sys.argv[1:]
event = {"id": event_id, "time": int(time.time() * 1000), "from": int(payer), "to": int(payee),
         "amount": int(amount), "currency": "USD"}

# A result goes to the partition with its event's number. Note where they all end before sending.
consumer = Consumer({"bootstrap.servers": brokers, "group.id": "example", "enable.auto.commit": False})
topic = consumer.list_topics("transfers.results", PATIENCE_SECONDS).topics["transfers.results"]
ends = [TopicPartition(topic.topic, index, -1) for index in sorted(topic.partitions)]
ends = {end.partition: end for end in consumer.offsets_for_times(ends, PATIENCE_SECONDS)}

# Events with one key share a partition, and so take effect in the order in which they are sent.
deliveries = []
producer = Producer({"bootstrap.servers": brokers, "enable.idempotence": True})
producer.produce("transfers", json.dumps(event), key=payer, on_delivery=lambda *it: deliveries.append(it))
producer.flush()
[(error, sent)] = deliveries
if error:
    raise KafkaException(error)

consumer.assign([ends[sent.partition()]])
deadline = time.monotonic() + PATIENCE_SECONDS
while time.monotonic() < deadline:
    record = consumer.poll(1)
    if record is not None and not record.error() and record.key() == event_id.encode():
        print(record.value().decode())
        consumer.close()
        sys.exit()
sys.exit("No result yet. Sending the same id again is safe: it takes effect at most once.")
