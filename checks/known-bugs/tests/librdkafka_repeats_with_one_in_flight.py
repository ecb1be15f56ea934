"""An idempotent librdkafka producer writes events twice to an outside Kafka when leaders change, even with `max.in.flight=1`.

Three brokers keep swapping their leaderships. One of the producer's threads is held up for 0.1 s, as on a busy machine,
between counting a refused batch as no longer in flight and queuing it again. Only the C interface logs on that thread.
The control's brokers are mended.
"""

import ctypes
import importlib
import itertools
import os
import struct
import threading
import time

from native import consume
from rig import IS_CONTROL, PATIENCE_S, PORT, need, verdict
from triple import Triple, ask

PARTITIONS, TOPIC = 24, b"transfers"
SETTINGS = {
    "bootstrap.servers": f"127.0.0.1:{PORT}",
    "enable.idempotence": "true",
    "max.in.flight": 1,
    "debug": "eos,msg",
    "topic.metadata.refresh.interval.ms": 100,
    "retry.backoff.ms": 10,
    "retry.backoff.max.ms": 50,
}
skips: list[bytes] = []
is_over = threading.Event()


class Pointer(ctypes.c_void_p):
    pass


@ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.c_char_p, ctypes.c_char_p)
def log(_client, _level, facility, text):
    if facility == b"ERRSEQ":
        skips.append(text)
    if b"encountered error: Broker: Not leader" in text:
        time.sleep(0.1)


def swap_leaders():
    for turn in itertools.count():
        orders = [(index, *[(index + turn + n) % 3 for n in range(3)]) for index in range(PARTITIONS)]
        moves = b"".join(struct.pack(">ib3ib", index, 4, *order, 0) for index, *order in orders)
        ask(
            0,
            45,
            0,
            struct.pack(">bibb", 0, 5000, 2, len(TOPIC) + 1) + TOPIC + bytes([PARTITIONS + 1]) + moves + b"\0\0",
        )
        ask(
            0,
            43,
            0,
            struct.pack(">ih", 1, len(TOPIC))
            + TOPIC
            + struct.pack(f">{PARTITIONS + 2}i", PARTITIONS, *range(PARTITIONS), 5000),
        )
        if is_over.wait(0.3):
            return


def send_all():
    importlib.import_module("confluent_kafka")
    library = ctypes.CDLL(next(line.split()[-1] for line in open("/proc/self/maps") if "librdkafka" in line))
    library.rd_kafka_conf_new.restype = library.rd_kafka_new.restype = library.rd_kafka_topic_new.restype = Pointer
    settings, no_size = library.rd_kafka_conf_new(), ctypes.c_size_t(0)
    library.rd_kafka_conf_set_log_cb(settings, log)
    for name, value in SETTINGS.items():
        library.rd_kafka_conf_set(settings, name.encode(), str(value).encode(), None, no_size)
    producer = library.rd_kafka_new(0, settings, None, no_size)
    topic, sent, deadline = library.rd_kafka_topic_new(producer, TOPIC, None), 0, time.monotonic() + 60
    while time.monotonic() < deadline and len(skips) < 20:
        for index in range(PARTITIONS):
            value = b"%d" % sent
            sent += (
                library.rd_kafka_produce(topic, index, 2, value, ctypes.c_size_t(len(value)), None, no_size, None) == 0
            )
        time.sleep(0.01)
    is_over.set()
    error = library.rd_kafka_flush(producer, PATIENCE_S * 1000)
    library.rd_kafka_topic_destroy(topic)
    library.rd_kafka_destroy(producer)
    need(not error, "not every event was delivered")
    return sent


os.environ["LEDGERLINE_KAFKA"] = "4.2" if IS_CONTROL else "4.2-unmended"
with Triple() as rig:
    rig.begin()
    threading.Thread(target=swap_leaders, daemon=True).start()
    sent = send_all()
    stored = need(consume("transfers", PORT), "the source cannot be read")
    repeats = len(stored) - len(set(stored))
    verdict(repeats, f"librdkafka skipped a sequence {len(skips)} times, and wrote {repeats} of {sent} events twice")
