"""Asks a broker who wrote a record. Kafka keeps that in the header of each batch, which stock consumers hide."""

import socket
import struct

FETCH, VERSION = 1, 4
# The first offset, the length of the rest, the last offset less the first, and the producer's id.
BATCH_HEADER = struct.Struct(">qi11xi16xq")


def fetch(leader, topic, partition, offset):
    """Returns the bytes of the batch that holds the offset."""
    name = struct.pack(">h", len(topic)) + topic.encode()
    request = struct.pack(">hhih", FETCH, VERSION, 0, -1) + struct.pack(">iiiib", -1, 0, 0, 1, 0)
    request += struct.pack(">i", 1) + name + struct.pack(">iiqi", 1, partition, offset, 1)
    with socket.create_connection((leader.host, leader.port), 30) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        stream = connection.makefile("rb")
        answer = stream.read(int.from_bytes(stream.read(4)))
    fields = struct.Struct(f">12x{len(name)}x8xh16xi")
    error, aborted_count = fields.unpack_from(answer)
    if error:
        raise OSError(f"Kafka's error {error}")
    return answer[fields.size + 16 * max(aborted_count, 0) + 4 :]


def writer(admin, message):
    """The id of the producer that wrote a message, or -1 if it had none."""
    metadata = admin.list_topics(message.topic, timeout=30)
    leader = metadata.brokers[metadata.topics[message.topic].partitions[message.partition].leader]
    first, _, more, producer = BATCH_HEADER.unpack_from(fetch(leader, message.topic, message.partition, message.offset))
    if not first <= message.offset <= first + more:
        raise OSError(f"the batch at {first} does not hold the offset {message.offset}")
    return producer
