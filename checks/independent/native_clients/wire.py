"""Clients of native.py that go to every node, as no stock client does: `produce|audit ADDRESSES NAME`.

The producer sends each batch to two nodes at once, and again until both have answered. The auditor asks each node for old batches and for the ends of partitions.
"""

import random
import select
import socket
import struct
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from librdkafka import TOPICS, tell
from odd_batches import crc32c, signed, sized

PRODUCE, FETCH, LIST_OFFSETS, INIT_PRODUCER_ID = 0, 1, 2, 22
# LEADER_NOT_AVAILABLE, NOT_LEADER_OR_FOLLOWER, REQUEST_TIMED_OUT, NOT_ENOUGH_REPLICAS, KAFKA_STORAGE_ERROR and OFFSET_NOT_AVAILABLE
RETRIABLE = {5, 6, 7, 19, 56, 78}


def call(address: str, key: int, version: int, body: bytes, patience_s: float = 3) -> bytes:
    request = struct.pack(">hhih", key, version, 0, -1) + body
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), patience_s) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        stream = connection.makefile("rb")
        answer = stream.read(size := int.from_bytes(stream.read(4)))
    if not 0 < size == len(answer):
        raise ConnectionResetError
    return answer[4:]


def only(topic: str, partition: int) -> bytes:
    return struct.pack(">ih", 1, len(topic)) + topic.encode() + struct.pack(">ii", 1, partition)


def send(address: str, topic: str, partition: int, batch: bytes) -> tuple[int, int]:
    """Returns the error and the offset, as `offset_at` does."""
    head = only(topic, partition)
    answer = call(address, PRODUCE, 7, struct.pack(">hhi", -1, -1, 30_000) + head + struct.pack(">i", len(batch)) + batch)
    return struct.unpack_from(">hq", answer, len(head))


def offset_at(address: str, topic: str, partition: int, timestamp: int) -> tuple[int, int]:
    head = only(topic, partition)
    return struct.unpack_from(">h8xq", call(address, LIST_OFFSETS, 1, struct.pack(">i", -1) + head + struct.pack(">q", timestamp)), len(head))


def fetch(address: str, topic: str, partition: int, offset: int) -> tuple[int, bytes]:
    head = only(topic, partition)
    answer = call(address, FETCH, 4, struct.pack(">iiiib", -1, 100, 1, 1 << 16, 0) + head + struct.pack(">qi", offset, 1 << 16))
    return struct.unpack_from(">h", answer, 4 + len(head))[0], answer[4 + len(head) + 26 :]


def batch_of(key: bytes, value: bytes, timestamp: int, producer: tuple[int, int], sequence: int) -> bytes:
    record = bytes(3) + sized(key) + sized(value) + signed(1) + sized(b"key") + sized(key)
    rest = struct.pack(">hiqqqhii", 0, 0, timestamp, timestamp, *producer, sequence, 1) + sized(record)
    return struct.pack(">qiibI", 0, len(rest) + 9, -1, 2, crc32c(rest)) + rest


def new_producer(addresses: list[str]) -> tuple[int, int]:
    while True:
        with suppress(OSError):
            error, *producer = struct.unpack(">4xhqh", call(random.choice(addresses), INIT_PRODUCER_ID, 0, struct.pack(">hi", -1, 0)))
            if not error:
                return tuple(producer)
        time.sleep(0.05)


def produce(addresses: list[str]) -> None:
    def insist(topic: str, key: str, batch: bytes) -> None:
        while True:
            with suppress(OSError):
                error, offset = send(random.choice(addresses), topic, 0, batch)
                if error not in RETRIABLE:
                    return tell("failed", key, error) if error else tell("acked", topic, 0, offset, key)
            time.sleep(0.05)

    producer, sequences, threads = new_producer(addresses), dict.fromkeys(TOPICS, 0), ThreadPoolExecutor()
    for line in sys.stdin:
        topic, key, timestamp, value = line.rstrip("\n").split(" ")
        batch = batch_of(key.encode(), bytes.fromhex(value), int(timestamp), producer, sequences[topic])
        sequences[topic] += 1
        for copy in [threads.submit(insist, topic, key, batch) for _ in range(2)]:
            copy.result()
        sys.stdout.flush()


def audit(address: str) -> None:
    ends: dict[tuple[str, int], int] = {}
    while not select.select([sys.stdin], [], [], 0.05)[0]:
        at = random.choice(list(TOPICS)), random.randrange(4)
        with suppress(OSError):
            asked = time.time_ns() // 10**6
            error, end = offset_at(address, *at, -1)
            if not error:
                tell("end", *at, end, asked, address)
                ends[at] = max(end, ends.get(at, 0))
            offset = random.choice((ends.get(at, 0), random.randint(0, ends.get(at, 0))))
            error, data = fetch(address, *at, offset)
            if error and error not in RETRIABLE:
                tell("failed", "fetching", *at, offset, "from", address, error)
            while len(data) >= (size := 12 + int.from_bytes(data[8:12])):
                tell("batch", *at, int.from_bytes(data[:8]), zlib.crc32(data[:size]), address)
                data = data[size:]


if __name__ == "__main__":
    nodes = sys.argv[2].split(",")
    produce(nodes) if sys.argv[1] == "produce" else list(ThreadPoolExecutor(len(nodes)).map(audit, nodes))
