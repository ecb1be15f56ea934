"""Writes batches that Kafka accepts, but that no stock producer would encode this way."""

import gzip
import io
import socket
import struct
import time

PRODUCE, VERSION = 0, 7
NONE, GZIP, SNAPPY, LZ4, ZSTD = range(5)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def unsigned(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + unsigned(number >> 7)


def signed(number):
    return unsigned(number << 1 ^ number >> 63)


def sized(data):
    return signed(-1) if data is None else signed(len(data)) + data


def record(number, value, size_error=0):
    """It has an empty key, a time before the batch's, a header with no value and one with no name."""
    headers = signed(2) + sized(b"none") + sized(None) + sized(b"") + sized(b"\xff")
    body = b"\0" + signed(-number) + signed(number) + sized(b"") + sized(value) + headers
    return signed(len(body) + size_error) + body


def pieces(data):
    """These end in the middle of records."""
    return [data[at : at + 50] for at in range(0, len(data), 50)]


def named_gzip(data):
    with gzip.GzipFile("a name", "wb", fileobj=(out := io.BytesIO())) as file:
        file.write(data)
    return out.getvalue()


def snappy(data):
    return unsigned(len(data)) + b"".join(bytes([len(piece) - 1 << 2]) + piece for piece in pieces(data))


def snappy_stream(data):
    blocks = b"".join(struct.pack(">i", len(block)) + block for block in map(snappy, pieces(data)))
    return b"\x82SNAPPY\0" + struct.pack(">ii", 1, 1) + blocks


def lz4(data):
    blocks = b"".join(struct.pack("<I", len(piece) | 1 << 31) + piece for piece in pieces(data))
    return b"\x04\x22\x4d\x18\x60\x40\x82" + blocks + bytes(4)


def zstd(data, window_log=17):
    return b"\x28\xb5\x2f\xfd\0" + bytes([window_log - 10 << 3]) + (len(data) << 3 | 1).to_bytes(3, "little") + data


SKIPPABLE_FRAME = b"\x50\x2a\x4d\x18" + struct.pack("<I", 3) + b"odd"
ENCODINGS = {
    "no compression": (NONE, bytes),
    "gzip with a file name": (GZIP, named_gzip),
    "gzip in many members": (GZIP, lambda data: b"".join(map(gzip.compress, pieces(data)))),
    "snappy with no framing": (SNAPPY, snappy),
    "snappy in many blocks": (SNAPPY, snappy_stream),
    "snappy in two streams": (SNAPPY, lambda data: snappy_stream(data[:70]) + snappy_stream(data[70:])),
    "lz4 in stored blocks": (LZ4, lz4),
    "zstd in many frames": (ZSTD, lambda data: b"".join(map(zstd, pieces(data)))),
    "zstd with skippable frames": (ZSTD, lambda data: SKIPPABLE_FRAME + zstd(data) + SKIPPABLE_FRAME),
    "zstd with a window of 128 MiB": (ZSTD, lambda data: zstd(data, 27)),
}


def batch(encoding, values, fault=None, age_ms=0):
    """The record numbered `fault` claims a wrong size, which Kafka does not check in a compressed batch."""
    codec, encode = ENCODINGS[encoding]
    time_ms = int(time.time() * 1000) - age_ms
    rest = struct.pack(">hiqqqhii", codec, len(values) - 1, time_ms, time_ms, -1, -1, -1, len(values))
    rest += encode(b"".join(record(number, value, number == fault) for number, value in enumerate(values)))
    return struct.pack(">qiibI", 0, len(rest) + 9, -1, 2, crc32c(rest)) + rest


def produce(admin, topic, partition, data):
    """Returns Kafka's error code."""
    metadata = admin.list_topics(topic, timeout=30)
    leader = metadata.brokers[metadata.topics[topic].partitions[partition].leader]
    name = struct.pack(">h", len(topic)) + topic.encode()
    request = struct.pack(">hhih", PRODUCE, VERSION, 0, -1) + struct.pack(">hhii", -1, -1, 30_000, 1)
    request += name + struct.pack(">iii", 1, partition, len(data)) + data
    with socket.create_connection((leader.host, leader.port), 40) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        stream = connection.makefile("rb")
        answer = stream.read(int.from_bytes(stream.read(4)))
    return struct.unpack_from(f">8x{len(name)}x8xh", answer)[0]
