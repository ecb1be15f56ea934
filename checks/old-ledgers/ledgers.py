"""An embedded ledger and a local cluster, run by any release's binary and driven as a client would."""

import contextlib
import json
import os
import re
import select
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, Producer, TopicPartition

HERE = Path(__file__).resolve().parent
VECTORS = HERE.parents[1] / "examples/tallyway/vectors"
PATIENCE_S = 180
# No checkpoint comes by itself, so that a killed ledger has events that only its order log holds.
TUNING = ("checkpoint_interval_ms=600000", "idempotency_window_s=3600", "memory_mib=512", "cores=2")

Json = dict[str, Any]


def vectors() -> list[Json]:
    """Tallyway's conformance vectors, but for those without a value, which HTTP cannot carry."""
    lines = (VECTORS / "events.jsonl").read_text().splitlines()
    return [vector for vector in map(json.loads, lines) if vector["value"]]


def tables(folder: Path) -> dict[str, list[str]]:
    return {file.name: sorted(file.read_text().splitlines()) for file in folder.glob("*.csv")}


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)


class Ledger:
    """What both kinds of ledger do alike."""

    http = ""

    def __init__(self, binary: Path, folder: Path, port: int) -> None:
        self.binary, self.folder, self.port = binary, folder, port
        self.config = folder / "ledgerline.toml"

    def start(self, *flags: str | Path) -> None:
        raise NotImplementedError

    def create(self) -> None:
        """Makes and starts a ledger of Tallyway."""
        raise NotImplementedError

    def stop(self) -> None:
        raise NotImplementedError

    def kill_nodes(self) -> None:
        """Kills all of Ledgerline's own processes."""
        raise NotImplementedError

    def move_ports(self, former: int) -> None:
        """Has the stopped ledger listen from `self.port` on, and not from the `former` port."""
        step = self.port - former
        moved = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + step), self.config.read_text())
        self.config.write_text(moved)

    def restart(self) -> None:
        self.kill_nodes()
        self.start()

    def run(self, *words: str | Path) -> str:
        ended = subprocess.run([self.binary, *words], capture_output=True, text=True, timeout=3 * PATIENCE_S, check=False)
        assert ended.returncode == 0, f"{words}: {ended.stdout}{ended.stderr}"
        return ended.stdout

    def follower(self, backup: Path) -> list[str | Path]:
        """The command that keeps a backup. Earlier releases know no choice about the lease."""
        choice = ["--no-lease"] if "--no-lease" in self.run("backup", "follow", "--help") else []
        return [self.binary, "backup", "follow", "--config", self.config, "--to", backup, *choice]

    def export(self, out: Path, *flags: str) -> None:
        self.run("snapshot", "export", "--config", self.config, "--out", out, *flags)

    def finish_upgrade(self) -> None:
        """Raises the ledger to its binary's format, once that build has taken over."""
        wait_until("the upgrade can be finished", lambda: "upgrade finish" in self.run("upgrade", "status", "--config", self.config))
        self.run("upgrade", "finish", "--config", self.config)

    def is_ready(self) -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{self.http}/readyz", timeout=5):
            return True
        return False

    def post(self, number: int, vector: Json) -> str:
        """Posts a vector under a key of its own, and returns the answer's text."""
        return self.request(f"streams/{vector['topic']}/events", vector["value"], f"vector-{number}")

    def request(self, path: str, body: str | None = None, key: str | None = None, may_be_overloaded: bool = False) -> str:
        """The text of the answer, for which it asks again while the ledger is unavailable."""
        headers = {"Idempotency-Key": key} if key else {}
        request = urllib.request.Request(f"http://{self.http}/v1/{path}", None if body is None else body.encode(), headers)
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
                    return str(answer.read().decode())
            except urllib.error.HTTPError as error:
                is_passing = error.code in (503, 504) or error.code == 429 and may_be_overloaded
                assert is_passing and time.monotonic() < deadline, error.read()
                time.sleep(0.2)

    def is_posted(self, number: int) -> bool:
        return True

    def send(self, number: int, vector: Json) -> str:
        """Sends a vector, checks its result, and returns that."""
        text = self.exchange(number, vector)
        result = json.loads(text)
        assert result | vector["expect"] == result, f"vector {number}: {text}"
        return text

    def exchange(self, number: int, vector: Json) -> str:
        return self.post(number, vector)


class Embedded(Ledger):
    process: subprocess.Popen[bytes] | None = None

    def start(self, *flags: str | Path) -> None:
        self.http = f"127.0.0.1:{self.port}"
        log = self.folder.with_suffix(".log")
        with log.open("w") as output:
            command: list[str | Path] = [self.binary, "serve", "--dir", self.folder, "--listen", self.http, *flags]
            process = self.process = subprocess.Popen(command, stdout=output, stderr=output)
        wait_until("it is ready or ends", lambda: process.poll() is not None or self.is_ready())
        assert process.poll() is None, log.read_text()

    def create(self) -> None:
        self.start("--from", VECTORS / "genesis")
        self.stop()
        untuned = re.sub(r"\[tuning\][^\[]*", "", self.config.read_text())
        self.config.write_text("\n".join([untuned, "[tuning]", *TUNING, ""]))
        self.start()

    def end_by(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)
            self.process.wait(PATIENCE_S)

    def stop(self) -> None:
        self.end_by(signal.SIGTERM)

    def kill_nodes(self) -> None:
        self.end_by(signal.SIGKILL)


class Cluster(Ledger):
    """Two shards of two replicas, three log servers, a broker and an S3 server."""

    PORTS = 24

    def listing(self) -> Json:
        return dict(json.loads((self.folder / "cluster.json").read_text()))

    def start(self, *flags: str | Path) -> None:
        self.run("local", "up", "--dir", self.folder, *flags)
        listing = self.listing()
        self.http = next(it["http"] for it in listing["processes"] if it["role"] == "node")
        self.kafka = {"bootstrap.servers": listing["kafka"], "log_level": 0}

    def create(self) -> None:
        tuning = [word for line in TUNING for word in ("--tune", line)]
        self.start("--brokers", "1", "--port-base", str(self.port), "--from", VECTORS / "genesis", *tuning)

    def move_ports(self, former: int | None = None) -> None:
        shape_file = self.folder / "local.json"
        shape = json.loads(shape_file.read_text())
        step = self.port - shape["port_base"]
        ports = {name: [port + step for port in pair] for name, pair in shape["ports"].items()}
        shape_file.write_text(json.dumps(shape | {"port_base": self.port, "ports": ports}))
        super().move_ports(shape["port_base"])

    def stop(self) -> None:
        if (self.folder / "local.json").exists():
            self.run("local", "down", "--dir", self.folder)

    def kill_nodes(self) -> None:
        for process in self.listing()["processes"]:
            if process["role"] in ("node", "log"):
                handle = os.pidfd_open(process["pid"])
                signal.pidfd_send_signal(handle, signal.SIGKILL)
                select.select([handle], [], [], PATIENCE_S)
                os.close(handle)

    def is_posted(self, number: int) -> bool:
        return number % 2 == 0

    def exchange(self, number: int, vector: Json) -> str:
        if self.is_posted(number):
            return self.post(number, vector)
        producer, offsets = Producer(self.kafka | {"enable.idempotence": True, "max.in.flight": 1}), []
        producer.produce(vector["topic"], vector["value"], partition=0, on_delivery=lambda _, it: offsets.append(it.offset()))
        assert producer.flush(PATIENCE_S) == 0 and offsets[0] is not None
        return self.result(vector["topic"], offsets[0])

    def result(self, stream: str, offset: int) -> str:
        """The record at an offset of the first partition of a stream's results."""
        consumer = Consumer(self.kafka | {"group.id": "old-ledgers", "enable.auto.commit": False, "fetch.wait.max.ms": 20})
        with contextlib.closing(consumer):
            consumer.assign([TopicPartition(f"{stream}.results", 0, offset)])
            record = consumer.poll(PATIENCE_S)
            assert record and not record.error(), f"no result for offset {offset} of {stream}"
            text = (record.value() or b"").decode()
        assert json.loads(text)["offset"] == offset, text
        return text


KINDS: dict[str, type[Embedded] | type[Cluster]] = {"embedded": Embedded, "cluster": Cluster}


def make_archives(
    binary: Path,
    prefix: str,
    port: int,
    make: Callable[[Ledger, str, Path], None],
    kinds: Sequence[str] = tuple(KINDS),
    endings: Sequence[str] = ("stopped", "killed"),
) -> None:
    """Archives what `make` leaves in a folder, for each kind of ledger and each way of ending."""
    for kind in kinds:
        for ending in endings:
            with tempfile.TemporaryDirectory() as site:
                ledger = KINDS[kind](binary.resolve(), Path(site, "ledger"), port)
                try:
                    make(ledger, ending, Path(site))
                finally:
                    ledger.stop()
                archive = HERE / "archives" / f"{prefix}-{kind}-{ending}.tar.xz"
                logs = ["--exclude=output.log*", "--exclude=ledger.log", "--exclude=LOG", "--exclude=LOG.old.*"]
                # With its note of the time, a ledger would hold its timers once the archive is 4 days old.
                subprocess.run(["tar", "-cJSf", archive, "--xattrs", *logs, "--exclude=boot-time", "-C", site, "."], check=True)
                print(f"{archive.name}: {archive.stat().st_size >> 10} KiB")
