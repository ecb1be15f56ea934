"""A `local up` cluster, and the ways to break it."""

import json
import os
import shutil
import socket
import subprocess
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewPartitions

from model import TOPICS


def alive(pid):
    """A process holds its locks and ports until the last of its threads has ended."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def wait_until(condition, patience_s):
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return "%s:%d" % server.getsockname()


def send_garbage(address, random):
    host, port = address.split(":")
    huge = b"POST /v1/reads HTTP/1.1\r\nHost: x\r\nContent-Length: 99999999999999\r\n\r\n"
    noise = [random.randbytes(random.choice((1, 9, 70, 70_000))) for _ in range(30)]
    for payload in (b"", b"\xff" * 999, bytes(999), b"GET / HTTP/1.1\r\n\r\n", huge, *noise):
        with suppress(OSError), socket.create_connection((host, int(port)), 2) as connection:
            connection.sendall(payload)


class Configured:
    """What clients take from a ledger's configuration."""

    consumer_settings = {}

    def settings(self):
        return tomllib.loads(self.config.read_text())

    def window_s(self):
        return self.settings().get("tuning", {}).get("idempotency_window_s", 120)


class Cluster(Configured):
    def __init__(self, binary, folder, random):
        self.binary, self.folder, self.random = binary, folder, random
        self.config = folder / "ledgerline.toml"
        self.killed, self.twin_process = set(), None

    def command(self, *words):
        done = subprocess.run([self.binary, *map(str, words)], capture_output=True, text=True, timeout=400)
        if done.returncode:
            raise RuntimeError(f"{words[0]} {words[1]} failed: {done.stderr}")
        return done.stdout

    def local(self, verb, *flags):
        self.command("local", verb, "--dir", self.folder, *flags)

    def up(self, *flags):
        if self.twin_process:
            self.twin_process.kill()
            self.twin_process.wait()
        self.local("up", *flags)
        self.read_processes()

    def read_processes(self):
        layout = json.loads((self.folder / "cluster.json").read_text())
        self.brokers, self.s3, self.processes = layout["kafka"] or "", layout["s3"], layout["processes"]
        self.addresses = [node["http"] for node in self.every("node")]
        self.admin = self.brokers and AdminClient({"bootstrap.servers": self.brokers, "log_level": 0})
        self.killed, self.twin_process = set(), None

    def every(self, role):
        return [process for process in self.processes if process["role"] == role]

    def any(self, role):
        return self.random.choice(self.every(role))

    def any_shard(self):
        shard = self.any("node")["shard"]
        return [node for node in self.every("node") if node["shard"] == shard]

    def died_unasked(self):
        return [p["name"] for p in self.processes if p["pid"] not in self.killed and not alive(p["pid"])]

    def fully_replicated(self):
        with suppress(KafkaException):
            topics = self.admin.list_topics(timeout=2).topics.values()
            return all(len(p.isrs) == len(p.replicas) for topic in topics for p in topic.partitions.values())

    def strike(self, processes, signal=SIGKILL, wipe=False):
        print("   ", signal.name, *(process["name"] for process in processes), flush=True)
        for process in processes:
            with suppress(ProcessLookupError):
                os.kill(process["pid"], signal)
        for process in processes if signal != SIGSTOP else ():
            self.killed.add(process["pid"])
            if not wait_until(lambda: not alive(process["pid"]), 60):
                raise RuntimeError(f"{process['name']} ignored {signal.name}")
            if wipe:
                self.wipe(process)

    def wipe(self, process):
        shutil.copy(Path(process["dir"], "output.log"), self.folder.parent / f"wiped-{process['pid']}.log")
        shutil.rmtree(process["dir"])

    def wake(self, processes):
        print("    SIGCONT", *(process["name"] for process in processes), flush=True)
        for process in processes:
            os.kill(process["pid"], SIGCONT)

    def keep_old_disks(self):
        self.strike(self.every("node"))
        for node in self.every("node"):
            shutil.copytree(node["dir"], self.folder.parent / "old" / node["name"])

    def restore_old_disks(self, nodes):
        self.strike(nodes, wipe=True)
        for node in nodes:
            # A node that a resize added has none.
            if (old := self.folder.parent / "old" / node["name"]).exists():
                shutil.copytree(old, node["dir"])

    def corrupt_disk(self):
        node = self.any("node")
        self.strike([node])
        files = [path for path in Path(node["dir"]).glob("store*/**/*") if path.is_file() and path.stat().st_size > 4096]
        for path in self.random.sample(files, min(3, len(files))):
            with open(path, "r+b") as file:
                file.seek(self.random.randrange(path.stat().st_size))
                file.write(self.random.randbytes(16))

    def lose_result_tails(self):
        """What a power cut does to the results and `.posted` topics: each broker loses its own last seconds of them."""
        sizes = {}
        for broker in self.every("broker"):
            for kind in ("results", "posted"):
                sizes |= {path: path.stat().st_size for path in Path(broker["dir"]).glob(f"data/*.{kind}-*/*.log")}
            time.sleep(self.random.uniform(1, 5))
        self.strike(self.processes)
        for path, size in sizes.items():
            os.truncate(path, min(size, path.stat().st_size))

    def twin(self):
        node = self.random.choice(self.settings()["nodes"])
        http, folder = free_address(), self.folder.parent / f"twin-{node['name']}"
        text = self.config.read_text().replace(node["http"], http).replace(node["mesh"], free_address())
        config = self.folder / "twin.toml"
        config.write_text(text.replace(f'dir = "{node["dir"]}"', f'dir = "{folder}"'))
        self.twin_process = self.start_node(config, node["name"], "twin.log")
        self.addresses.append(http)
        time.sleep(8)

    def crash_loop(self):
        """Kills, wipes and pauses nodes faster than they can recover."""
        self.strike(self.every("node"))
        running = {}
        try:
            for _ in range(100):
                node, action = self.any("node"), self.random.choice((SIGKILL, SIGSTOP, "wipe", *[SIGCONT] * 7))
                if node["name"] in running:
                    running[node["name"]].send_signal(SIGKILL if action == "wipe" else action)
                    if action in (SIGKILL, "wipe"):
                        running.pop(node["name"]).wait()
                if action == "wipe":
                    for store in Path(node["dir"]).glob("store*"):
                        shutil.rmtree(store)
                if node["name"] not in running:
                    running[node["name"]] = self.start_node(self.config, node["name"], "crash-loop.log")
                time.sleep(self.random.uniform(0, 0.4))
        finally:
            for process in running.values():
                process.kill()
                process.wait()

    def start_node(self, config, name, log_name, verb="node"):
        with open(self.folder.parent / log_name, "a") as log:
            return subprocess.Popen([self.binary, verb, "--config", config, "--name", name], stdout=log, stderr=log)

    def garbage(self):
        settings = self.settings()
        ports = [node["mesh"] for node in settings["nodes"]]
        ports += [server[port] for server in settings["log_servers"] for port in ("address", "http")]
        for address in filter(None, (*self.addresses, *ports, *self.brokers.split(","), self.s3.removeprefix("http://"))):
            send_garbage(address, self.random)

    def add_partitions(self):
        topic = self.random.choice(list(TOPICS))
        count = len(self.admin.list_topics(topic, timeout=30).topics[topic].partitions)
        self.admin.create_partitions([NewPartitions(topic, count + 3)])[topic].result()

    def down(self):
        self.killed = {process["pid"] for process in self.processes}
        self.local("down")


def one_of_each_shard(cluster):
    nodes = cluster.random.sample(cluster.every("node"), len(cluster.every("node")))
    return list({node["shard"]: node for node in nodes}.values())


# Results must go on while one of these lasts.
MASKED = {
    "kill-node": lambda c: c.strike([c.any("node")]),
    "stop-node": lambda c: c.strike([c.any("node")], SIGTERM),
    "pause-node": lambda c: (c.strike([c.any("node")], SIGSTOP), time.sleep(12)),
    "pause-node-long": lambda c: (c.strike([c.any("node")], SIGSTOP), time.sleep(75)),
    "wipe-one-of-each-shard": lambda c: c.strike(one_of_each_shard(c), wipe=True),
    "old-disk": lambda c: c.restore_old_disks([c.any("node")]),
    "corrupt-disk": Cluster.corrupt_disk,
    "twin": Cluster.twin,
    "garbage": Cluster.garbage,
    "add-partitions": Cluster.add_partitions,
    "kill-broker": lambda c: c.strike([c.any("broker")]),
    "pause-broker": lambda c: c.strike([c.any("broker")], SIGSTOP),
    "wipe-broker": lambda c: c.strike([c.any("broker")], wipe=True),
    "pause-store": lambda c: (c.strike(c.every("s3"), SIGSTOP), time.sleep(6)),
    "kill-store-and-node": lambda c: c.strike(c.every("s3") + [c.any("node")]),
}
# These may stall the ledger until they are mended.
UNMASKED = {
    "wipe-shard": lambda c: c.strike(c.any_shard(), wipe=True),
    "pause-shard": lambda c: c.strike(c.any_shard(), SIGSTOP),
    "old-disks-everywhere": lambda c: c.restore_old_disks(c.every("node")),
    "add-partitions-unseen": lambda c: (c.strike(c.every("node"), wipe=True), c.add_partitions()),
    "pause-brokers": lambda c: c.strike(c.every("broker"), SIGSTOP),
    "kill-everything": lambda c: c.strike(c.processes),
    "crash-loop": Cluster.crash_loop,
    "lose-result-tails": Cluster.lose_result_tails,
    "down": Cluster.down,
}
