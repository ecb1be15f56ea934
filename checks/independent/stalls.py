"""Says whether the ledger or the check's own consumer is behind a stall. The run fails either way."""

import json
import time

from confluent_kafka import Consumer, KafkaException, TopicPartition

PATIENCE_S = 20


def ask_brokers(brokers, place, resume_offset, source_offset):
    """Asks a new client for the partition's end, and for when the first result past a source offset was appended."""
    settings = {"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "earliest", "log_level": 0}
    consumer = Consumer({"bootstrap.servers": brokers, **settings})
    try:
        _, end = consumer.get_watermark_offsets(TopicPartition(*place), timeout=PATIENCE_S)
        consumer.assign([TopicPartition(*place, resume_offset)])
        while resume_offset < end:
            message = consumer.poll(PATIENCE_S)
            if not message or message.error():
                raise KafkaException(f"it ends at {end}, but offset {resume_offset} cannot be read")
            if json.loads(message.value())["offset"] > source_offset:
                return end, message.timestamp()[1] / 1000
            resume_offset = message.offset() + 1
        return end, None
    finally:
        consumer.close()


def explain(tail, place, source_offset, waited_s):
    """Why `tail` has seen no result past `source_offset` in a results partition."""
    began, position = time.time() - waited_s, tail.last[place].offset + 1 if place in tail.last else 0
    facts = f"{place[0]}-{place[1]}: the consumer is at {position}, in the state {tail.fetch_state(*place)}"
    try:
        end, appended = ask_brokers(tail.brokers, place, position, source_offset)
    except KafkaException as error:
        return f"KAFKA does not serve a new client either ({error}). {facts}"
    if appended is None:
        return f"THE LEDGER has not written the result. {facts}, and the partition ends at {end}"
    # A result that came late in the wait proves nothing against the consumer.
    culprit = "THE CONSUMER missed a result" if appended - began < waited_s / 2 else "THE LEDGER was late with a result"
    return f"{culprit}, appended {appended - began:.1f} s into the wait. {facts}, and the partition ends at {end}"
