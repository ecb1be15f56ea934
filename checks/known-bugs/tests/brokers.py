"""A ledger whose Kafka servers are started one by one. Broker N listens at PORT + 80 + N."""

import json
import os
import socket
import struct
import subprocess

from rig import PORT, Rig, call, cli, eventually, need, string, until

SETTINGS = ["broker.heartbeat.interval.ms=500", "broker.session.timeout.ms=4000"]


def ask(broker, api, version, body):
    "The answer to one request, or nothing if the broker does not give one."
    request = struct.pack(">hhih", api, version, 0, -1) + body
    try:
        with socket.create_connection(("127.0.0.1", PORT + 80 + broker), 20) as connection:
            connection.sendall(struct.pack(">i", len(request)) + request)
            answers = connection.makefile("rb")
            return answers.read(int.from_bytes(answers.read(4), "big"))[4:]
    except OSError:
        return b""


def insist(what, broker, api, version, body, error_at, fine=(0,)):
    "Repeats a request until the error code at that place in its answer is fine."
    answers = []

    def is_answered():
        answers.append(ask(broker, api, version, body))
        return len(answers[-1]) >= error_at + 2 and struct.unpack_from(">h", answers[-1], error_at)[0] in fine

    if not until(is_answered, 180):
        need(None, f"{what}: {answers[-1]}")
    return answers[-1]


def produce(broker, data, transactional_id=b"\xff\xff"):
    "Appends a batch to partition 0 of the source."
    body = (
        transactional_id
        + struct.pack(">hii", -1, 15000, 1)
        + string("transfers")
        + struct.pack(">iii", 1, 0, len(data))
        + data
    )
    insist("a batch was refused", broker, 0, 7, body, 14 + len("transfers"))


def limit_the_ledgers_writes(bytes_per_s):
    client = struct.pack(">ii", 1, 1) + string("client-id") + string("ledgerline")
    quota = struct.pack(">i", 1) + string("producer_byte_rate") + struct.pack(">d??", bytes_per_s, False, False)
    insist("the quota was not set", 0, 49, 0, client + quota, 8)


def produce_many(partition, events):
    words = ["kcat", "-P", "-b", f"127.0.0.1:{PORT + 80}", "-t", "transfers", "-p", str(partition), "-z", "lz4"]
    subprocess.run(words, input=b"\n".join(events), check=True)


class Ledger(Rig):
    def start_kafka(self, *names, version="4.2"):
        for name in names:
            role = (
                ["controller", "--port", PORT + 89]
                if name == "controller"
                else ["broker", "--port", PORT + 80 + int(name[-1]), "--id", name[-1], "--brokers", self.brokers]
            )
            os.environ["LEDGERLINE_KAFKA"] = version
            self.spawn(
                name,
                "local",
                *role,
                "--dir",
                self.dir / name,
                "--host",
                "127.0.0.1",
                "--controllers",
                f"127.0.0.1:{PORT + 89}",
                *[word for it in SETTINGS for word in ("--set", it)],
            )

    def start_one_broker(self):
        self.brokers = 1
        self.start_kafka("controller", "broker0")
        eventually(lambda: ask(0, 3, 1, struct.pack(">i", 0))[:4] == struct.pack(">i", 1), "the broker serves")

    def begin(self, brokers, topics=None, kafka="", shards=(0,), version="4.2"):
        """Starts all but the nodes. `kafka` continues the section [kafka].

        `topics` gives the broker, the number of partitions and the settings of those that are created first.
        """
        self.brokers = brokers
        if version.endswith("-unmended"):
            kafka += "\nallow_event_loss_by_unmended_brokers = true"
        self.start_kafka("controller", *[f"broker{n}" for n in range(brokers)], version=version)
        for name, (broker, partitions, settings) in (topics or {}).items():
            places = struct.pack(">i", partitions) + b"".join(
                struct.pack(">iii", n, 1, broker) for n in range(partitions)
            )
            pairs = struct.pack(">i", len(settings)) + b"".join(
                string(key) + string(value) for key, value in settings.items()
            )
            body = (
                struct.pack(">i", 1)
                + string(name)
                + struct.pack(">ih", -1, -1)
                + places
                + pairs
                + struct.pack(">ib", 15000, 0)
            )
            insist(f"`{name}` was not created", broker, 19, 2, body, 10 + len(name), fine=(0, 36))
        self.write(
            logs=[0],
            shards=shards,
            tuning=f'memory_mib = 512\n[kafka]\nbrokers = ["127.0.0.1:{PORT + 80}"]\nreplication = 1\n{kafka}\n[order_log]\nlanes = {len(set(shards))}',
        )
        words, said = (
            ["init", "--config", self.config, "--start", "earliest", "--fix-topics", *self.wallets(10**9, 0)],
            [],
        )
        if not until(lambda: said.append(cli(*words)) or said[-1][0] == 0, 180):
            need(None, said[-1])
        self.start("log0")

    def has_run(self, id):
        return call(PORT, f"/v1/tables/entries/rows/{id}")[0] == 200

    def holds(self, *more):
        status, text = call(PORT, "/v1/status")
        kinds = [it["kind"] for it in json.loads(text).get("alerts", [])] if status == 200 else []
        return [it for it in kinds if it in ("source_restored", "source_transaction_unsafe", *more)]
