"""Loads a ledger's native topics with stock clients while its processes fail and its disks lose power, and judges what they saw.

Each client is a process. A producer reads lines of TOPIC KEY TIMESTAMP HEX, and every client ends with its input. Each writes
lines to a file of its own, which begin with a word and the time in ms:

    acked MS TOPIC PARTITION OFFSET KEY         read MS TOPIC PARTITION OFFSET CRC      assigned MS TOPIC PARTITION
    batch MS TOPIC PARTITION OFFSET CRC NODE    committed MS TOPIC PARTITION OFFSET     failed MS WHY
    end MS TOPIC PARTITION OFFSET ASKED_MS NODE
"""

import argparse
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import disk
import model
import native_checks
from native_faults import MASKED, STEPS, Native
from powered import PATIENCE_S, say
from stage import wait_until
from workload import Workload, genesis

HERE = Path(__file__).resolve().parent
SOURCES = HERE / "native_clients"
# Its go.mod names the version of franz-go.
GO_MODULE = HERE / "../../crates/kafka-server/tests/clients/go"


class Client:
    def __init__(self, folder: Path, name: str, words: list) -> None:
        self.name, self.path, self.mark = name, folder / f"{name}.out", 0
        self.feeder: threading.Thread | None = None
        self.is_over, self.padding = threading.Event(), 0
        with open(self.path, "w") as out, open(folder / f"{name}.log", "w") as log:
            self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=out, stderr=log, text=True, env=os.environ | {"PYTHONPATH": str(HERE)})
        assert self.process.stdin
        self.input = self.process.stdin

    def feed(self, seed: int, rate: int) -> None:
        workload = Workload(seed, self.name)
        with open(self.path.with_suffix(".in"), "w") as sent, suppress(BrokenPipeError):
            while not self.is_over.wait(max(1 / rate, 0.02)):
                for _ in range(max(1, rate // 50)):
                    topic, value = workload.next()
                    # Stock clients refuse the largest events themselves.
                    value = (value or b"")[:400_000] + b" " * self.padding
                    line = f"{topic} {self.name}:{workload.count} {time.time_ns() // 10**6} {value.hex()}\n"
                    sent.write(line)
                    self.input.write(line)
                self.input.flush()

    def is_served(self) -> bool:
        """Whether its file shows that beyond the mark."""
        if self.process.poll() is not None:
            raise RuntimeError(f"{self.name} has ended; see its log")
        with open(self.path) as lines:
            lines.seek(self.mark)
            return any(line.startswith(("acked", "read", "batch")) for line in lines)

    def end(self) -> None:
        self.is_over.set()
        if self.feeder:
            self.feeder.join(PATIENCE_S)
            if self.feeder.is_alive():
                raise RuntimeError(f"{self.name} takes no more events")
        self.input.close()
        if self.process.wait(PATIENCE_S):
            raise RuntimeError(f"{self.name} failed; see its log")


def start_clients(cluster: Native, folder: Path, options: argparse.Namespace, clients: dict[str, Client]) -> None:
    """The names of idempotent producers begin with `once`. Consumers whose names agree up to a dot are one group."""
    folder.mkdir()
    python, wire = [sys.executable, SOURCES / "librdkafka.py"], [sys.executable, SOURCES / "wire.py"]
    wanted = {
        "once-librdkafka": (python, "produce", "enable.idempotence=true", "compression.type=lz4"),
        "once-hasty": (python, "produce", "enable.idempotence=true", "socket.timeout.ms=500", "topic.metadata.refresh.interval.ms=100", "metadata.max.age.ms=60000"),
        "once-wire": (wire, "produce"),
        "plain": (python, "produce"),
        "acks-1": (python, "produce", "acks=1", "compression.type=zstd"),
        "auditor": (wire, "audit"),
        "alone": (python, "consume", "auto.offset.reset=error"),
        "librdkafka.0": (python, "group"),
        "librdkafka.1": (python, "group", "client.rack=zone-1"),
    }
    if "java" in options.clients:
        jars = max(Path(cluster.command("local", "fetch").split()[-1]).glob("kafka-4.2.*[0-9]/kafka-clients-*.jar")).parent
        java = ["java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", jars / "*", SOURCES / "Java.java"]
        wanted |= {"once-java": (java, "produce"), "java": (java, "group")}
    if "franz" in options.clients:
        franz: list = [folder.parent / "franz"]
        wanted |= {"once-franz": (franz, "produce"), "franz": (franz, "group")}
    for name, (program, role, *settings) in wanted.items():
        addresses = cluster.all_listeners() if program is wire else [node["kafka"] for node in cluster.every("node")]
        clients[name] = client = Client(folder, name, [*program, role, ",".join(addresses), name.partition(".")[0], *settings])
        if role == "produce":
            client.feeder = threading.Thread(target=client.feed, args=(options.seed, 2 if program is wire else options.rate), daemon=True)
            client.feeder.start()


def expect_service(clients: dict[str, Client], when: str) -> None:
    for client in clients.values():
        client.mark = client.path.stat().st_size
    for client in clients.values():
        if not wait_until(client.is_served, PATIENCE_S):
            raise RuntimeError(f"{client.name} was not served for {PATIENCE_S} s {when}")


def run(cluster: Native, folder: Path, options: argparse.Namespace, clients: dict[str, Client]) -> None:
    start_clients(cluster, folder, options, clients)
    expect_service(clients, "at the start")
    cluster.do("back-up", cluster.every("node"), quietly=True)
    cluster.traps.skip_fsyncs(cluster.all_of(*options.lying))
    with open(folder / "steps", "w", buffering=1) as steps:
        for name in options.steps:
            print(time.strftime("%T"), name, flush=True)
            print(name, time.time_ns() // 10**6, file=steps)
            STEPS[name](cluster, clients)
            if name in MASKED and not options.embedded and options.replicas > 1:
                # With default settings, the others may wait a minute for a silent node.
                expect_service({it: clients[it] for it in ("once-hasty", "once-wire")}, f"during {name}")
            began = time.monotonic()
            cluster.up()
            expect_service(clients, f"after {name}")
            say(f"all was well {time.monotonic() - began:.1f} s later")
    for client in clients.values():
        client.is_over.set()
    for client in (client for client in clients.values() if client.feeder):
        client.end()
    native_checks.save_the_end(",".join(node["kafka"] for node in cluster.every("node")), folder)
    wait_until(lambda: not any(native_checks.unread(native_checks.Record(folder))), PATIENCE_S)
    for client in clients.values():
        client.end()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder, in which the record and the logs stay")
    parser.add_argument("--steps", nargs="+", choices=STEPS, metavar="STEP", required=True, help="TARGET or TARGET@MOMENT; see native_faults.py")
    parser.add_argument("--clients", nargs="*", choices=("java", "franz"), default=("java", "franz"), help="beside librdkafka")
    parser.add_argument("--lying", nargs="+", default=[], choices=("log", "node", "s3"), help="their fsyncs do nothing, so the check must fail")
    parser.add_argument("--embedded", action="store_true", help="one process, in place of a cluster")
    parser.add_argument("--store", choices=("s3", "folder"), default="folder", help="the steps that begin with `outage` need S3")
    parser.add_argument("--tune", action="append", default=[], metavar="NAME=VALUE")
    for name, default in {"seed": 1, "shards": 2, "replicas": 2, "lanes": 4, "rate": 100, "memory-mib": 1024, "checkpoint-ms": 1500}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.set_defaults(brokers=0, controllers=0, logs=3, copies=3, machines=0, cores=2, fsync_ms=6)
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    clients: dict[str, Client] = {}
    if reason := disk.why_unavailable(options.binary, options.folder):
        print(f"skipped: real power cuts, as {reason}")
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = options.folder.resolve()
    model.write_tables(genesis(), folder / "tables")
    # A cluster whose links are cut has no other network.
    if "java" in options.clients:
        subprocess.run([options.binary, "local", "fetch"], check=True, stdout=subprocess.DEVNULL)
    if "franz" in options.clients:
        subprocess.run(["go", "build", "-o", folder / "franz", SOURCES / "franz.go"], cwd=GO_MODULE, check=True)
    cluster = Native(options.binary.resolve(), folder / "cluster", options)
    try:
        cluster.start()
        run(cluster, folder / "record", options, clients)
        cluster.expect_no_stop()
    finally:
        for client in clients.values():
            client.process.kill()
        cluster.close()
    return native_checks.judge(folder / "record")


if __name__ == "__main__":
    sys.exit(main())
