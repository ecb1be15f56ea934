"""The faults of nodes, brokers and the object store, as orders to the stage. Only what it lacks is done here."""

import socket
import time
from contextlib import suppress
from pathlib import Path

from confluent_kafka.admin import NewPartitions

from model import TOPICS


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


def garbage(cluster, _clients):
    settings = cluster.settings()
    ports = [node["mesh"] for node in settings["nodes"]] + cluster.addresses
    ports += [server[port] for server in settings["log_servers"] for port in ("address", "http")]
    for address in filter(None, (*ports, *cluster.brokers.split(","), cluster.s3.removeprefix("http://"))):
        send_garbage(address, cluster.random)


def corrupt_disk(cluster, _clients):
    """Unlike the stage's fault of this name, it aims at the tables, and does not allow the node to stop."""
    cluster.do("kill", [node := cluster.any("node")])
    files = [path for path in Path(node["dir"]).glob("store*/**/*") if path.is_file() and path.stat().st_size > 4096]
    for path in cluster.random.sample(files, min(3, len(files))):
        with open(path, "r+b") as file:
            file.seek(cluster.random.randrange(path.stat().st_size))
            file.write(cluster.random.randbytes(16))


def crash_loop(cluster, _clients):
    """Kills, wipes and pauses nodes faster than they can recover."""
    cluster.do("kill", cluster.every("node"))
    for _ in range(100):
        node, act = cluster.any("node"), cluster.random.choice(("kill", "pause", "wipe", *["start"] * 7))
        for act in (act, "start") if act in ("kill", "wipe") else (act,):
            cluster.do(act, [node], quietly=True)
        time.sleep(cluster.random.uniform(0, 0.4))
    cluster.do("kill", cluster.every("node"))


def add_partitions(cluster, _clients):
    topic = cluster.random.choice(list(TOPICS))
    count = len(cluster.admin.list_topics(topic, timeout=30).topics[topic].partitions)
    cluster.admin.create_partitions([NewPartitions(topic, count + 3)])[topic].result()


def stop_everything(cluster, _clients):
    """Brokers need their controller in order to stop."""
    cluster.do("stop", [process for process in cluster.processes if process["role"] != "controller"])
    if cluster.brokers:
        cluster.do("stop", cluster.every("controller"))


def step(act, choose, seconds=0):
    """Does one thing to the processes that `choose` picks from a cluster, and then waits."""
    return lambda cluster, _clients: (cluster.do(act, choose(cluster)), time.sleep(seconds))


def staged(*words, seconds=0):
    return lambda cluster, _clients: (cluster.order(*words), time.sleep(seconds))


def one(role):
    return lambda cluster: [cluster.any(role)]


def every(role):
    return lambda cluster: cluster.every(role)


# Results must go on while one of these lasts.
MASKED = {
    "kill-node": staged("strike", "kill-node"),
    "stop-node": step("stop", one("node")),
    "pause-node": staged("strike", "pause-node", seconds=12),
    "pause-node-long": staged("strike", "pause-node", seconds=75),
    "wipe-one-of-each-shard": step("wipe", lambda c: c.one_of_each_shard()),
    "old-disk": staged("strike", "old-disk"),
    "corrupt-disk": corrupt_disk,
    "twin": staged("strike", "twin", seconds=8),
    "garbage": garbage,
    "add-partitions": add_partitions,
    "kill-broker": staged("strike", "kill-broker"),
    "pause-broker": staged("strike", "pause-broker"),
    "wipe-broker": staged("strike", "wipe-broker"),
    "pause-store": step("pause", every("s3"), 6),
    "kill-store-and-node": step("kill", lambda c: c.every("s3") + [c.any("node")]),
}
# These may stall the ledger until they are mended.
UNMASKED = {
    "wipe-shard": staged("strike", "wipe-shard"),
    "pause-shard": step("pause", lambda c: c.any_shard()),
    "old-disks-everywhere": step("restore", every("node")),
    "add-partitions-unseen": lambda c, _: (c.order("strike", "wipe-nodes"), add_partitions(c, _)),
    "pause-brokers": step("pause", every("broker")),
    "kill-everything": staged("strike", "kill-everything"),
    "crash-loop": crash_loop,
    "lose-result-tails": staged("lose-result-tails"),
    "down": stop_everything,
}
# The stage's faults of links and full disks, and then its operations that give nothing up.
STAGED_MASKED = {
    name: staged("strike", name, seconds=2)
    for name in "slow-node isolate-node mute-node deafen-node cut-kafka cut-log cut-store full-disk "
    "slow-log isolate-log mute-log deafen-log full-log-disk".split()
}
STAGED = STAGED_MASKED | {name: staged("strike", name, seconds=2) for name in ("split", "cut-links")}
STAGED |= {
    name: staged("operate", name)
    for name in "restart-nodes replace-node-disks restart-log-servers replace-log-disks replace-node cancelled-resize "
    "replace-log-servers five-log-servers go-on-without-log-server recover-from-survivor fix-topics".split()
}
