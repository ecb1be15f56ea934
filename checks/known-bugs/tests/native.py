"""A client of native topics that sends exactly the requests that a script asks for."""

import socket
import struct
import subprocess

from rig import KAFKA, PATIENCE_S, eventually, string

LISTEN = ["--kafka-listen", f"127.0.0.1:{KAFKA}"]


def consume(topic, port=KAFKA):
    "Every value of a topic."
    words = ["kcat", "-C", "-b", f"127.0.0.1:{port}", "-t", topic, "-e", "-q"]
    return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S).stdout.splitlines()


class Client:
    def __init__(self, node=0):
        eventually(lambda: self.connect(node), "the Kafka port answers")

    def connect(self, node):
        try:
            self.socket = socket.create_connection(("127.0.0.1", KAFKA + node), PATIENCE_S)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.answers = self.socket.makefile("rb")
            return self.call(18, 0, b"")
        except OSError:
            return None

    def send(self, api, version, body):
        request = struct.pack(">hhih", api, version, 0, -1) + body
        self.socket.sendall(struct.pack(">i", len(request)) + request)

    def answer(self):
        size = self.answers.read(4)
        if len(size) < 4:
            raise ConnectionError("closed")
        return self.answers.read(int.from_bytes(size, "big"))[4:]

    def call(self, *request):
        self.send(*request)
        return self.answer()

    def new_producers(self, count):
        "The id and epoch of so many new idempotent producers."
        for _ in range(count):
            self.send(22, 0, struct.pack(">hi", -1, 60_000))
        answers = [struct.unpack_from(">hqh", self.answer(), 4) for _ in range(count)]
        return [(id, epoch) for error, id, epoch in answers if not error]

    def send_batches(self, topic, batches):
        parts = b"".join(struct.pack(">ii", partition, len(data)) + data for partition, data in batches.items())
        self.send(
            0, 7, struct.pack(">hhii", -1, -1, 30000, 1) + string(topic) + struct.pack(">i", len(batches)) + parts
        )

    def errors(self, topic):
        "The error code of each batch of the oldest unanswered request."
        answer = self.answer()
        (count,) = struct.unpack_from(">i", answer, 6 + len(topic))
        return [struct.unpack_from(">h", answer, 14 + len(topic) + 30 * n)[0] for n in range(count)]

    def produce(self, topic, batches):
        "Whether every partition took its batch."
        self.send_batches(topic, batches)
        return not any(self.errors(topic))

    def send_fetch(self, topic, partitions):
        "Asks for these partitions from their start, with a stock consumer's limits."
        parts = b"".join(struct.pack(">iqi", partition, 0, 1 << 20) for partition in partitions)
        self.send(
            1,
            4,
            struct.pack(">iiiibi", -1, 500, 1, 50 << 20, 0, 1)
            + string(topic)
            + struct.pack(">i", len(partitions))
            + parts,
        )
