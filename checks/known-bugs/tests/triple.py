"""A ledger's topics on three brokers, which are started one by one. No node runs. Broker N listens at PORT + N."""

import collections
import json
import os
import socket
import struct

from rig import PORT, Rig, batch, cli, eventually, string

# With this session, a busy machine alone has no broker fenced.
CALM = ["broker.session.timeout.ms=6000", "num.replica.fetchers=1"]
Partition = collections.namedtuple("Partition", "leader epoch replicas in_sync")
os.environ["JAVA_TOOL_OPTIONS"] = "-XX:TieredStopAtLevel=1"


def ask(broker, api, version, body):
    "The answer, or nothing if the broker gives none."
    request = struct.pack(">hhih", api, version, 0, -1) + body
    try:
        with socket.create_connection(("127.0.0.1", PORT + broker), 10) as connection:
            connection.sendall(struct.pack(">i", len(request)) + request)
            answers = connection.makefile("rb")
            return answers.read(int.from_bytes(answers.read(4), "big"))[4:]
    except OSError:
        return b""


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def number(self, kind="i"):
        start, self.at = self.at, self.at + struct.calcsize(kind)
        return struct.unpack_from(">" + kind, self.data, start)[0]

    def text(self):
        size = max(self.number("h"), 0)
        self.at += size
        return self.data[self.at - size : self.at].decode()

    def list(self, item):
        return [item() for _ in range(self.number())]


class Triple(Rig):
    def begin(self):
        brokers = json.dumps([f"127.0.0.1:{PORT + n}" for n in range(3)])
        kafka = f"[kafka]\nbrokers = {brokers}\nallow_event_loss_by_unmended_brokers = true"
        self.write(logs=(10,), nodes={10: 0}, tuning=f"memory_mib = 512\n[order_log]\nlanes = 1\n{kafka}")
        self.server("controller", "controller", PORT + 9)
        self.start_brokers()
        eventually(lambda: all(len(self.metadata(n)[0]) == 3 for n in range(3)), "the brokers serve")
        tables = self.wallets(10**6, 0)
        eventually(lambda: cli("init", "--config", self.config, *tables)[0] == 0, "`init` succeeds")
        self.await_in_sync(0, 1, 2)

    def server(self, name, role, port, *more):
        settings = [word for it in CALM for word in ("--set", it)]
        where = [
            "--dir",
            self.dir / name,
            "--host",
            "127.0.0.1",
            "--port",
            port,
            "--controllers",
            f"127.0.0.1:{PORT + 9}",
        ]
        self.spawn(name, "local", role, *where, *settings, *more)

    def start_brokers(self, brokers=range(3)):
        for n in brokers:
            self.server(f"broker{n}", "broker", PORT + n, "--id", n, "--brokers", 3)

    def metadata(self, broker):
        "The live brokers, and each of the ledger's partitions by its topic and number, as this broker knows them."
        it = Reader(ask(broker, 3, 7, struct.pack(">ib", -1, 0)))
        number = it.number

        def partition():
            return (
                number("h"),
                number(),
                Partition(number(), number(), it.list(number), it.list(number)),
                it.list(number),
            )

        try:
            number()
            live = [n for n, *_ in it.list(lambda: (number(), it.text(), number(), it.text()))]
            it.text()
            number()
            topics = it.list(lambda: (number("h"), it.text(), number("b"), it.list(partition)))
        except struct.error:
            return [], {}
        ours = [(name, partitions) for _, name, _, partitions in topics if not name.startswith("__")]
        return live, {(name, index): state for name, partitions in ours for _, index, state, _ in partitions}

    def await_in_sync(self, *brokers):
        def is_so(broker):
            partitions = self.metadata(broker)[1].values()
            return partitions and all(it.leader >= 0 and set(it.in_sync) == set(brokers) for it in partitions)

        eventually(lambda: all(map(is_so, brokers)), f"just {brokers} are in sync")

    def produce(self, event):
        "Whether any broker acknowledged it for the first partition of `transfers`, with acks=all."
        data, topic = batch([event]), string("transfers")
        request = struct.pack(">hhii", -1, -1, 5000, 1) + topic + struct.pack(">iii", 1, 0, len(data)) + data
        return any(ask(n, 0, 7, request)[12 + len(topic) : 14 + len(topic)] == b"\0\0" for n in range(3))
