"""Ledgers of the example `cards` that use every feature which stores something, each with its backup.

usage: features.py CARDS_BINARY RELEASE PORT    # makes that release's four archives

They have native topics, a consumer group, timers, an index, an ordered table, ids that run once, an
output, a change feed and Avro events. A cluster also has a resize that was proposed and not approved.
"""

import contextlib
import json
import re
import subprocess
import sys
import threading
import time
import urllib.request
import uuid
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from ledgers import HERE, PATIENCE_S, TUNING, Cluster, Embedded, Json, Ledger, make_archives, wait_until

TABLES = HERE.parents[1] / "examples/cards/tables"
YEAR_S = 365 * 24 * 3600
# The hold on card 2 expires after the ledger has stopped, so that the later release must fire its timer.
BRIEF_HOLD_S = 90
FIELDS = {"customer": "long", "email": "string", "name": "string", "card": "long"}
SCHEMA = {"type": "record", "name": "Registration", "fields": [{"name": name, "type": kind} for name, kind in FIELDS.items()]}
ROWS = ["tables/cards/rows/1", "tables/holds/rows?prefix=1", "tables/statements/rows?prefix=1", "tables/merchants/rows/inn"]
ROWS += [f"indexes/customers_by_email/rows?value={customer}@example.com" for customer in range(2)]
TOPICS = {"registrations": 1, "registrations.results": 1, "notices": 4, "merchants.changes": 1}
RESULTS = TopicPartition("registrations.results", 0)
# A backup of 0.2.0 does not name its registry.
RESTORED_CONFIG = """
checkpoints.url = "checkpoints"
schema_registry.url = "http://127.0.0.1:{registry}"
nodes = [{{ name = "embedded", shard = 0, dir = ".", http = "127.0.0.1:{http}" }}]
"""


class Registry(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"schema": json.dumps(SCHEMA)}).encode())


@contextlib.contextmanager
def registry_beside(port: int) -> Iterator[None]:
    """Runs the registry on the last of a ledger's ports."""
    with HTTPServer(("127.0.0.1", port + Cluster.PORTS - 1), Registry) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield
        server.shutdown()


def kafka_of(ledger: Ledger) -> Json:
    addresses = re.findall(r'(?m)^kafka = "(.*)"', ledger.config.read_text())
    return {"bootstrap.servers": ",".join(addresses), "log_level": 0}


def consumer_of(ledger: Ledger) -> contextlib.closing[Consumer]:
    settings = {"group.id": "old-ledgers", "enable.auto.commit": False, "enable.partition.eof": True, "fetch.wait.max.ms": 20}
    return contextlib.closing(Consumer(kafka_of(ledger) | settings))


def get(ledger: Ledger, path: str) -> Json:
    """A row or a page of rows, without the epoch at which it was read."""
    with urllib.request.urlopen(f"http://{ledger.http}/v1/{path}", timeout=PATIENCE_S) as answer:
        body = dict(json.load(answer))
    return {"rows": body["rows"]} if "rows" in body else body


def records(ledger: Ledger) -> dict[str, list[str]]:
    """The value of every record, by topic and partition."""
    partitions = [TopicPartition(topic, index, OFFSET_BEGINNING) for topic, count in TOPICS.items() for index in range(count)]
    values: dict[str, list[str]] = {f"{partition.topic}-{partition.partition}": [] for partition in partitions}
    unfinished = set(values)
    with consumer_of(ledger) as consumer:
        consumer.assign(partitions)
        while unfinished:
            record = consumer.poll(PATIENCE_S)
            assert record is not None, f"{unfinished} did not end"
            name = f"{record.topic()}-{record.partition()}"
            if record.error():
                unfinished.discard(name)
            else:
                values[name].append((record.value() or b"").decode("latin-1"))
    return values


def register(ledger: Ledger, customer: int) -> None:
    """Produces an Avro event under schema id 1, and waits until the index has its row."""
    email = f"{customer}@example.com".encode()
    producer = Producer(kafka_of(ledger) | {"enable.idempotence": True})
    producer.produce("registrations", bytes([0, 0, 0, 0, 1, 2 * customer, 2 * len(email), *email, 6, *b"Ada", 2]))
    assert producer.flush(PATIENCE_S) == 0
    wait_until("it is registered", lambda: bool(get(ledger, f"indexes/customers_by_email/rows?value={email.decode()}")["rows"]))


def card_event(ledger: Ledger, number: int, **fields: object) -> str:
    event = {"card": 1, "hold": str(uuid.UUID(int=number // 2)), "amount": "1.25"} | fields
    answer = ledger.post(number, {"topic": "card_events", "value": json.dumps(event)})
    assert '"applied"' in answer, answer
    return answer


def send_round(ledger: Ledger, number: int) -> list[str]:
    """One hold is captured, and one stays open."""
    authorise: Json = {"action": "authorise", "merchant": "inn", "seconds": 100 * YEAR_S}
    actions: list[Json] = [authorise, {"action": "capture"}, authorise]
    return [card_event(ledger, 4 * number + index, **action) for index, action in enumerate(actions)]


def create(ledger: Ledger) -> None:
    if isinstance(ledger, Cluster):
        ledger.start("--brokers", "0", "--port-base", str(ledger.port), "--from", TABLES, "--change-feed", "merchants")
    else:
        ledger.start("--kafka-listen", f"127.0.0.1:{ledger.port + 1}", "--from", TABLES, "--change-feed", "merchants")
    ledger.stop()
    settings = [f'[schema_registry]\nurl = "http://127.0.0.1:{ledger.port + Cluster.PORTS - 1}"', "[streams.registrations]\nregistry = true"]
    settings += [f"[topics]\nretention_seconds = {100 * YEAR_S}", "[tuning]", *TUNING, ""]
    ledger.config.write_text("\n".join([re.sub(r"\[tuning\][^\[]*", "", ledger.config.read_text()), *settings]))
    ledger.start()
    ledger.run("layout", "apply", "--config", ledger.config)


def propose_resize(cluster: Cluster) -> None:
    """Its new nodes never start, so it stays pending."""
    node = '[[nodes]]\nname = "new{0}"\nshard = 2\ndir = "new{0}"\nmesh = "127.0.0.{0}:1"\nhttp = "127.0.0.{0}:2"\nkafka = "127.0.0.{0}:3"\n'
    larger = cluster.folder / "larger.toml"
    larger.write_text(cluster.config.read_text() + node.format(2) + node.format(3))
    with subprocess.Popen([cluster.binary, "layout", "apply", "--config", larger], stderr=subprocess.PIPE, text=True) as command:
        assert any("changing from" in line for line in command.stderr or [])
        command.kill()


def make(ledger: Ledger, ending: str, site: Path) -> None:
    create(ledger)
    backup = site / "backup"
    with subprocess.Popen(ledger.follower(backup)) as follower:
        try:
            answers = send_round(ledger, 0)
            register(ledger, 0)
            ledger.export(site / "export")
            answers += send_round(ledger, 1)
            register(ledger, 1)
            last = card_event(ledger, 100, card=2, action="authorise", merchant="inn", seconds=BRIEF_HOLD_S)
            with consumer_of(ledger) as consumer:
                consumer.commit(offsets=[TopicPartition(RESULTS.topic, 0, 1)], asynchronous=False)
            if isinstance(ledger, Cluster):
                propose_resize(ledger)
            time.sleep(10)  # If the follower needs longer, the check of the new archive fails.
            seen: Json = {"answers": answers, "rows": [get(ledger, path) for path in ROWS], "records": records(ledger)}
            seen |= {"port": ledger.port, "epoch": json.loads(last)["epoch"]}
        finally:
            follower.kill()
    (site / "sent.json").write_text(json.dumps(seen))
    if ending == "killed":
        ledger.kill_nodes()


def check_rows(ledger: Ledger, seen: Json) -> None:
    assert [get(ledger, path) for path in ROWS] == seen["rows"]
    if get(ledger, "tables/cards/rows/2")["held"] != "0.00":
        ledger.run("clocks", "confirm", "--config", ledger.config)  # The ledger was down since its archive was made.
    wait_until("the brief hold has expired", lambda: get(ledger, "tables/cards/rows/2")["held"] == "0.00")


def check_all(ledger: Ledger, seen: Json) -> None:
    assert send_round(ledger, 0) + send_round(ledger, 1) == seen["answers"]
    check_rows(ledger, seen)
    for name, values in records(ledger).items():
        assert values[: len(seen["records"][name])] == seen["records"][name], name
    with consumer_of(ledger) as consumer:
        assert consumer.committed([RESULTS], PATIENCE_S)[0].offset == 1


def check(ledger: Ledger, restored: Embedded, site: Path) -> None:
    """Everything is as the earlier release showed it, also after a kill, and in a restored copy."""
    seen = json.loads((site / "sent.json").read_text())
    ledger.move_ports(seen["port"])
    ledger.start()
    check_all(ledger, seen)
    if isinstance(ledger, Cluster):
        assert "3 shards" in ledger.run("layout", "cancel", "--config", ledger.config)
    # An upgrade may fetch each schema once more. Afterwards the ledger needs no registry.
    with registry_beside(ledger.port):
        register(ledger, 2)
    ledger.restart()
    register(ledger, 3)
    check_all(ledger, seen)
    ledger.stop()
    restored.folder.mkdir()
    restored.config.write_text(RESTORED_CONFIG.format(http=restored.port, registry=restored.port + Cluster.PORTS - 1))
    restored.start("--from-backup", site / "backup", "--epoch", str(seen["epoch"]), "--memory-mib", "512")
    check_rows(restored, seen)


def main(binary: str, release: str, port: str) -> None:
    with registry_beside(int(port)):
        make_archives(Path(binary), f"{release}-cards", int(port), make)


if __name__ == "__main__":
    main(*sys.argv[1:])
