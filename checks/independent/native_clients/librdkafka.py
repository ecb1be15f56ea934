"""librdkafka as a client of native.py, which describes the lines: `produce|consume|group ADDRESSES NAME [SETTING=VALUE ...]`."""

import select
import sys
import threading
import time
import zlib

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Message, Producer, TopicPartition

STREAMS = {"transfers": 24, "payments": 36, "refunds": 4}
TOPICS = {stream + end: count for stream, count in STREAMS.items() for end in ("", ".results")}


def tell(what: str, *words: object) -> None:
    sys.stdout.write(" ".join(map(str, (what, time.time_ns() // 10**6, *words))) + "\n")


def produce(settings: dict) -> None:
    def report(error: KafkaError | None, message: Message) -> None:
        if error:
            tell("failed", message.key().decode(), error)
        else:
            tell("acked", message.topic(), message.partition(), -1 if message.offset() is None else message.offset(), message.key().decode())

    def poll() -> None:
        while not is_over.wait(0.005):
            producer.poll(0)
            sys.stdout.flush()

    producer, is_over = Producer(settings), threading.Event()
    threading.Thread(target=poll).start()
    for line in sys.stdin:
        topic, key, timestamp, value = line.rstrip("\n").split(" ")
        producer.produce(topic, bytes.fromhex(value), key, timestamp=int(timestamp), headers={"key": key}, on_delivery=report)
    producer.flush()
    is_over.set()


def consume(settings: dict, in_group: bool) -> None:
    def committed(error: KafkaError | None, partitions: list[TopicPartition]) -> None:
        for at in partitions:
            if not error and not at.error and at.offset >= 0:
                tell("committed", at.topic, at.partition, at.offset)

    def assigned(_: Consumer, partitions: list[TopicPartition]) -> None:
        for at in partitions:
            tell("assigned", at.topic, at.partition)

    consumer = Consumer({"auto.offset.reset": "earliest", "on_commit": committed} | settings)
    if in_group:
        consumer.subscribe(list(TOPICS), on_assign=assigned)
    else:
        consumer.assign([TopicPartition(topic, n, OFFSET_BEGINNING) for topic, count in TOPICS.items() for n in range(count)])
    while not select.select([sys.stdin], [], [], 0)[0]:
        for message in consumer.consume(1000, 0.02):
            if message.error():
                tell("failed", message.topic(), message.partition(), message.error())
            else:
                tell("read", message.topic(), message.partition(), message.offset(), zlib.crc32(message.value() or b""))
        sys.stdout.flush()
    consumer.close()


if __name__ == "__main__":
    role, addresses, name, *more = sys.argv[1:]
    common = {"bootstrap.servers": addresses} | dict(setting.split("=") for setting in more)
    produce(common) if role == "produce" else consume(common | {"group.id": name}, role == "group")
