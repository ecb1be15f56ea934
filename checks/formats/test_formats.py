"""Tallyway's stock binary with Confluent's serializers: schemas evolve, nodes are killed under load, and the registry fails."""

import argparse
import importlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.schema_registry import Schema, SchemaReference, SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer
from confluent_kafka.schema_registry.json_schema import JSONDeserializer, JSONSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufDeserializer, ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from grpc_tools import protoc
from registry import CLIENTS_USER, FAILURES, LEDGERS_USER, PASSWORD, Registry

SCHEMAS = Path(__file__).resolve().parents[2] / "examples/tallyway/schemas"
CONFIG = "--config ledger/ledgerline.toml"
PARTITIONS, HELD = range(8), 0
BALANCE, PAYEE = 10**12, 99
PATIENCE_S = 120
BY_TOPIC = {"subject.name.strategy.type": "TOPIC"}


class Ledger:
    def __init__(self, options):
        self.binary = options.ledgerline
        Path("tables").mkdir()
        rows = "".join(f"{it},USD,{BALANCE}\n" for it in [*PARTITIONS, PAYEE])
        Path("tables/wallets.csv").write_text("id,currency,balance\n" + rows)
        Path("password").write_text(PASSWORD + "\n")
        self.run("certificates --out secrets")
        ports = f"--port-base {options.port_base}" if options.port_base else ""
        self.run(f"local up --dir ledger --brokers {options.brokers} --no-s3 --lanes 2 --from tables --tune memory_mib=512 {ports}")
        self.bootstrap = json.loads(Path("ledger/cluster.json").read_text())["kafka"]

    def run(self, words, fails=False):
        ended = subprocess.run([self.binary, *words.split()], capture_output=True, text=True)
        assert fails is None or bool(ended.returncode) == fails, f"{words}: {ended.stdout}{ended.stderr}"
        return ended.stdout + ended.stderr

    def edit(self, change):
        file = Path("ledger/ledgerline.toml")
        file.write_text(change(file.read_text()))

    def restart(self, chosen=""):
        for process in json.loads(Path("ledger/cluster.json").read_text())["processes"]:
            if process["role"] == "node" and process["name"].endswith(chosen):
                os.kill(process["pid"], signal.SIGKILL)
                wait_until("it has ended", lambda pid=process["pid"]: has_ended(pid))
        self.run("local up --dir ledger")


def has_ended(pid):
    """A process holds its ports until its last thread has ended."""
    try:
        return not Path(f"/proc/{pid}/cmdline").read_bytes() and len(os.listdir(f"/proc/{pid}/task")) <= 1
    except OSError:
        return True


def wait_until(what, holds):
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.01)


class Clients:
    """Each partition has a payer of its own, so every result's balance is known beforehand."""

    def __init__(self, ledger, registry):
        login = {"basic.auth.user.info": f"{CLIENTS_USER}:{PASSWORD}", "ssl.ca.location": "secrets/ca.pem"}
        self.registry = SchemaRegistryClient({"url": registry.url} | login)
        servers = {"bootstrap.servers": ledger.bootstrap, "log_level": 2, "reconnect.backoff.max.ms": 500}
        self.producer, self.plain_producer = Producer(servers | {"enable.idempotence": True}), Producer(servers)
        self.consumer = Consumer(servers | {"group.id": "check", "enable.auto.commit": False, "fetch.wait.max.ms": 20})
        self.consumer.assign([TopicPartition("transfers.results", it, 0) for it in PARTITIONS])
        self.expected = [[] for _ in PARTITIONS]
        self.checked = [0 for _ in PARTITIONS]
        self.balances = [BALANCE for _ in PARTITIONS]
        self.numbers = itertools.count()
        self.read = self.last_headers = None

    def send(self, partition, write, producer=None):
        number = next(self.numbers)
        event = {"id": f"t{number}", "time": 1798761600000, "from": partition, "to": PAYEE, "amount": 1 + number % 999, "currency": "USD"}
        self.balances[partition] -= event["amount"]
        self.send_bytes(partition, write(event), {"id": event["id"], "status": "applied", "balance": self.balances[partition]}, producer)

    def send_bytes(self, partition, value, expected, producer=None):
        self.expected[partition].append(expected | {"offset": len(self.expected[partition])})
        (self.producer if producer is None else producer).produce("transfers", value, partition=partition)

    def send_many(self, count, writers, partitions=PARTITIONS):
        for _, write, partition in itertools.product(range(count), writers, partitions):
            self.send(partition, write)

    def await_results(self, partitions=PARTITIONS):
        def are_in():
            for record in self.consumer.consume(10_000, 0.1):
                assert not record.error(), record.error()
                partition = record.partition()
                result = self.read(record.value(), SerializationContext(record.topic(), MessageField.VALUE))
                expected = self.expected[partition][self.checked[partition]]
                assert expected.items() <= result.items(), f"partition {partition} has {result} for {expected}"
                self.checked[partition] += 1
                self.last_headers = dict(record.headers() or ())
            return all(self.checked[it] == len(self.expected[it]) for it in partitions)

        wait_until("every result is in", are_in)


def writer(serializer, subject, convert=lambda event: event):
    return lambda event: serializer(convert(event), SerializationContext(subject, MessageField.VALUE))


def avro_versions(registry):
    """The first schema, one with its fields reversed and one more, and one that refers to another."""
    first = json.loads((SCHEMAS / "transfer.avsc").read_text())
    second = first | {"fields": [{"name": "tags", "type": {"type": "array", "items": "string"}, "default": ["a"]}, *first["fields"][::-1]]}
    *plain, fx = first["fields"]
    registry.register_schema("credit", Schema(json.dumps(fx["type"][1] | {"namespace": "tallyway"}), "AVRO"))
    third = json.dumps(first | {"fields": [fx | {"type": ["null", "tallyway.Credit"]}, *plain]})
    schemas = [json.dumps(first), json.dumps(second), Schema(third, "AVRO", [SchemaReference("tallyway.Credit", "credit", 1)])]
    return [writer(AvroSerializer(registry, it, conf=BY_TOPIC), "transfers") for it in schemas]


def protobuf_messages():
    assert protoc.main(["", f"-I{SCHEMAS}", "--python_out=.", "tallyway.proto"]) == 0
    sys.path.append(os.getcwd())
    return importlib.import_module("tallyway_pb2")


def turn_on(ledger, registry):
    Path("bad.avsc").write_text('{"type": "record", "name": "R", "fields": [{"name": "balance", "type": "long"}]}')
    sections = f"""
        [schema_registry]
        url = "{registry.url}"
        username = "{LEDGERS_USER}"
        password = {{ file = "../password" }}
        tls = {{ ca = "../secrets/ca.pem" }}
        [streams.transfers]
        registry = true
        [schemas."transfers.results"]
        file = "../bad.avsc"
    """
    ledger.edit(lambda text: text + sections)
    assert "`balance` is missing" in ledger.run(f"layout apply {CONFIG}", fails=True)
    ledger.edit(lambda text: text.replace("../bad.avsc", f"{SCHEMAS}/result.avsc"))
    Path("password").write_text("wrong")
    assert "401" in ledger.run(f"layout apply {CONFIG}", fails=True)
    Path("password").write_text(PASSWORD)
    ledger.restart()
    ledger.run(f"layout apply {CONFIG}")
    ledger.run(f"reject-schemas {CONFIG} --ids {2**24}-{2**24 + 19}")


def missing_schema(number: int) -> dict[str, str]:
    return {"status": "rejected", "reason": "malformed", "detail": f"the registry has no schema {number}"}


def check_bad_records(clients, write):
    rejected = {"status": "rejected", "reason": "malformed"}
    for number in [0, 2**32 - 1, *range(2**24, 2**24 + 20)]:
        clients.send_bytes(1, b"\0" + number.to_bytes(4) + b"x", missing_schema(number))
        clients.send(1, write)
    whole = write({"id": "t", "time": 0, "from": 1, "to": 2, "amount": 0, "currency": "USD"})
    clients.send_bytes(2, whole, rejected | {"detail": "amount must be plain digits, from 1 to 10^15"})
    for value in [whole[:-1], whole + b"\0", whole[:3], None]:
        clients.send_bytes(2, value, rejected)
    clients.await_results()


def check_outage(ledger, registry, clients, known, new, producer):
    """The partition that needs a new schema waits, and the others, in its lane too, go on."""
    registry.fails_the_ledger = True
    before = clients.checked[HELD]
    clients.send(HELD, new, producer)
    if producer is None:
        clients.send_many(20, known, [HELD])
    wait_until("there is an alert", lambda: "cannot look up schema" in ledger.run(f"status {CONFIG}", fails=None))
    # That takes longer than a native topic holds a batch before it has the producer retry.
    enough = registry.requests_of_the_ledger + 4 * len(FAILURES)
    while registry.requests_of_the_ledger < enough:
        clients.send_many(5, known, PARTITIONS[1:])
        clients.await_results(PARTITIONS[1:])
    assert clients.checked[HELD] == before
    registry.fails_the_ledger = False
    clients.await_results()
    wait_until("the alert ends", lambda: "cannot look up schema" not in ledger.run(f"status {CONFIG}", fails=None))


def check_misfit(ledger, clients, write):
    narrow = (SCHEMAS / "result.avsc").read_text().replace('["null", "long"]', '["null", "int"]')
    Path("narrow.avsc").write_text(narrow)
    ledger.edit(lambda text: text.replace("result.json", "narrow.avsc").replace("results-in-json", "narrow-results"))
    ledger.run(f"layout apply {CONFIG}")
    assert "ledgerline-misfit" not in ledger.run(f"status {CONFIG}", fails=None)
    clients.read = lambda value, _: json.loads(value)
    clients.send(1, write)
    clients.await_results()
    wait_until("a misfit raises an alert", lambda: "ledgerline-misfit" in ledger.run(f"status {CONFIG}", fails=None))
    print("A result that did not fit has stayed JSON, and raised an alert.")


def check_left_out(ledger, clients, write):
    def send():
        clients.send(1, write)
        balance = clients.expected[1][-1].pop("balance")
        clients.await_results()
        return balance

    schema = json.loads((SCHEMAS / "result.avsc").read_text())
    Path("short.avsc").write_text(json.dumps(schema | {"fields": [it for it in schema["fields"] if it["name"] not in ("position", "balance")]}))
    ledger.edit(lambda text: text.replace("narrow", "short"))
    assert "it has no field `position`" in ledger.run(f"layout apply {CONFIG}", fails=True)
    ledger.edit(lambda text: text.replace('short.avsc"', 'short.avsc"\nleave_out = ["position"]'))
    ledger.run(f"layout apply {CONFIG}")
    clients.read = AvroDeserializer(clients.registry, conf=BY_TOPIC)
    assert send() == json.loads(clients.last_headers["ledgerline-json"])["balance"]
    assert clients.last_headers["ledgerline-left-out"] == b"balance"
    ledger.edit(lambda text: text.replace('["position"]', '["position", "balance"]'))
    ledger.run(f"layout apply {CONFIG}")
    send()
    assert not {"ledgerline-json", "ledgerline-left-out"} & clients.last_headers.keys()
    print("A member that the schema lacks was refused, then carried in a header, and then left out as asked.")


def check_restore(ledger, registry, clients, follower):
    """With only its first checkpoint left, the backup must replay every epoch to the receipts that it has."""
    ledger.run(f"snapshot export {CONFIG} --out last")
    epoch = json.loads(Path("last/snapshot.json").read_text())["epoch"]
    wait_until("the backup has that", lambda: any(int(it) >= epoch for it in re.findall(r"It has epochs \d+ to (\d+)", ledger.run("backup list --from backup"))))
    follower.kill()
    follower.wait()
    for point in sorted(it for it in Path("backup/points").rglob("*") if it.is_file())[1:]:
        point.write_text("")
    registry.fails_the_ledger, requests = True, registry.requests_of_the_ledger
    ledger.run(f"snapshot export --from-backup backup --epoch {epoch} --out restored")
    restored, last = (sorted(Path(it, "wallets.csv").read_text().splitlines()) for it in ("restored", "last"))
    assert restored == last and registry.requests_of_the_ledger == requests
    print("A restore has replayed it all without the registry.")


def check(ledger, registry, follower):
    turn_on(ledger, registry)
    clients = Clients(ledger, registry)
    first, second, third = avro_versions(clients.registry)
    messages = protobuf_messages()
    known = [
        first,
        writer(ProtobufSerializer(messages.Transfer, clients.registry, BY_TOPIC), "protobuf", lambda it: messages.Transfer(**it)),
        writer(JSONSerializer('{"$schema": "http://json-schema.org/draft-07/schema#", "title": "Transfer", "type": "object"}', clients.registry, conf=BY_TOPIC), "json"),
        lambda event: json.dumps(event).encode(),
    ]
    clients.read = AvroDeserializer(clients.registry, conf=BY_TOPIC)
    for chosen in ["-0", "-1", ""]:
        clients.send_many(200, known)
        ledger.restart(chosen)
    check_bad_records(clients, first)
    print("Events in four formats have outlasted kills, and bad records were rejected.")

    registry.fails_the_ledger = True
    ledger.restart()
    requests = registry.requests_of_the_ledger
    clients.send_many(50, known)
    ledger.run("local resize --dir ledger --shards 3 --lanes 3")
    ledger.restart()
    clients.send_many(50, known)
    clients.await_results()
    ledger.run(f"snapshot export {CONFIG} --out export")
    assert registry.requests_of_the_ledger == requests
    print("Replays and a resize have needed no registry.")

    check_outage(ledger, registry, clients, known, second, None)
    check_outage(ledger, registry, clients, known, third, clients.plain_producer)
    print("Outages of the registry have held only the partition that needed it.")

    Path("result.json").write_text('{"$schema": "http://json-schema.org/draft-07/schema#", "title": "Result", "type": "object", "required": ["status"]}')
    protobuf = ProtobufDeserializer(messages.Result, BY_TOPIC)
    for old, new, read in [
        ('result.avsc"', 'tallyway.proto"\nmessage = "Result"\nsubject = "results-in-protobuf"', lambda *it: fields_of(protobuf(*it))),
        (f'{SCHEMAS}/tallyway.proto"\nmessage = "Result"\nsubject = "results-in-protobuf"', '../result.json"\nsubject = "results-in-json"', JSONDeserializer(None, None, clients.registry, BY_TOPIC)),
    ]:
        ledger.edit(lambda text, old=old, new=new: text.replace(old, new))
        ledger.run(f"layout apply {CONFIG}")
        clients.read = read
        clients.send_many(5, [*known, second, third])
        check_bad_records(clients, second)
    registry.delay_s = 4
    clients.send_bytes(1, b"\0\0\1\0\0", missing_schema(65536))
    clients.send(1, first)
    clients.send_bytes(2, b"\0\0\1\0\1", missing_schema(65537), clients.plain_producer)
    wait_until("status names the command", lambda: "reject-schemas --ids 6553" in ledger.run(f"status {CONFIG}", fails=None))
    ledger.run(f"reject-schemas {CONFIG} --ids 65536-65537")
    clients.await_results()
    print("Events waited for a schema that the registry denied, until an operator had them rejected.")
    registry.delay_s = 0
    check_misfit(ledger, clients, first)
    check_left_out(ledger, clients, first)
    check_restore(ledger, registry, clients, follower)
    print(f"All {sum(clients.checked)} results, in Avro, Protobuf and JSON, were right.")


def fields_of(message):
    return {field.name: getattr(message, field.name) for field in message.DESCRIPTOR.fields}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ledgerline")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--brokers", type=int, required=True)
    parser.add_argument("--port-base", type=int)
    parser.add_argument("--registry", help="the URL of a real registry, without TLS or a password")
    options = parser.parse_args()
    options.folder.mkdir()
    os.chdir(options.folder)
    ledger = Ledger(options)
    with open("follower.log", "w") as log:
        follower = subprocess.Popen([ledger.binary, *f"backup follow {CONFIG} --to backup --no-lease".split()], stdout=log, stderr=log)
    try:
        wait_until("the backup has a moment", lambda: "It has epochs" in ledger.run("backup list --from backup", fails=None))
        check(ledger, Registry(Path("secrets"), options.registry), follower)
    finally:
        follower.kill()
        ledger.run("local down --dir ledger")


if __name__ == "__main__":
    main()
