"""What a power cut takes, and at which moment. A step of power_cuts.py is TARGET or TARGET@MOMENT."""

import time
from pathlib import Path

from clients import Snapshot, export, request
from powered import PATIENCE_S, names, say
from stage import wait_until


def some(role, count):
    return lambda c: c.random.sample(c.every(role), min(len(c.every(role)), count))


def all_of(*roles):
    return lambda c: c.all_of(*roles)


TARGETS = {
    "node": some("node", 1),
    "shard": lambda c: c.any_shard(),
    "nodes": all_of("node"),
    "log": some("log", 1),
    "log-majority": lambda c: some("log", len(c.every("log")) // 2 + 1)(c),
    "logs": all_of("log"),
    "ledger": all_of("log", "node"),
    "store": all_of("s3"),
    "nodes-and-store": all_of("node", "s3"),
    "broker": some("broker", 1),
    "two-brokers": some("broker", 2),
    "kafka": all_of("broker", "controller"),
    "any": lambda c: c.random.sample(c.processes, c.random.randint(1, len(c.processes))),
    "everything": lambda c: list(c.processes),
}


def strike(cluster, target, also=()):
    """One time in four, the machines go within a second, and not at once."""
    chosen = names([*TARGETS[target](cluster), *also])
    victims = [process for process in cluster.processes if process["name"] in chosen]
    stagger_s = cluster.random.choice((0, 0, 0, 1 / max(len(victims), 1)))
    say("cut", *(["everything"] if victims == cluster.processes else names(victims)), "in turn" * bool(stagger_s))
    cluster.cut(victims, stagger_s)


def frozen_at(cluster, roles, texts, patience_s=8, is_over=lambda: False, then=lambda: None):
    """Waits for a process of these roles to reach a step on its disk that contains one of the texts. Returns those that did."""
    armed = cluster.all_of(*roles)
    cluster.traps.arm(armed, cluster.random.choice(texts), cluster.random.choice((1, 1, 1, 2, 3, 5)))
    then()
    frozen = cluster.traps.wait(armed, patience_s, is_over)
    for process, step in frozen:
        say(process["name"], "is about to", step)
    return [process for process, _ in frozen]


def store_writers(cluster):
    return ("s3",) if cluster.every("s3") else ("node",)


def at_any_time(cluster, _clients, target):
    time.sleep(cluster.random.uniform(0, 2))
    strike(cluster, target)


def in_checkpoint(cluster, _clients, target):
    """As the store takes in or deletes an object, or a node stores the checkpoint."""
    in_store = (store_writers(cluster), ("/parts", "/manifests", "/data", "/layers", "/marks", "unlink"))
    in_node = (("node",), ("/store", "rename", "MANIFEST", ".sst"))
    strike(cluster, target, frozen_at(cluster, *cluster.random.choice((in_store, in_node))))


def in_image(cluster, clients, target):
    """As nodes that have lost their images and filters write new ones."""
    cluster.do("crash", nodes := cluster.any_shard())
    for path in (path for node in nodes for path in Path(node["dir"]).glob("store*/[if]*s/*")):
        if cluster.random.random() < 0.7:
            path.unlink()
    if clients.crowd:
        clients.crowd.wanted.set()
    strike(cluster, target, frozen_at(cluster, ("node",), ("images", "staging", "filters"), 15, then=cluster.start_all))


def in_trim(cluster, _clients, target):
    """As the order log is synced, or a segment of it is begun or deleted."""
    role = "node" if cluster.options.embedded else "log"
    strike(cluster, target, frozen_at(cluster, (role,), ("sync", "unlink", "!.wal")))


def in_recovery(cluster, _clients, target):
    """Again and again, before the last recovery has ended. Some of the nodes come back empty."""
    strike(cluster, target)
    for _ in range(3):
        if cluster.random.random() < 0.3 and not cluster.options.embedded:
            cluster.do("wipe", [cluster.any("node")])
        role, texts = cluster.random.choice(("node", "log")), ("sync", "sync", "rename", "unlink", "!.wal")
        strike(cluster, target, frozen_at(cluster, (role,), texts, cluster.random.uniform(0.2, 8), then=cluster.start_all))


def after_crash(cluster, _clients, target):
    """The processes crash before an fsync, and come back to what is only in the page cache. Then the power goes."""
    role = cluster.random.choice(("log", "log", "node", *store_writers(cluster))) if cluster.every("log") else "node"
    frozen = frozen_at(cluster, (role,), ("sync",))
    cluster.do("crash", frozen + [process for process in TARGETS[target](cluster) if process["role"] in ("node", "log")])
    cluster.start_all()
    time.sleep(cluster.random.uniform(0.1, 4))
    strike(cluster, target, frozen)


def then_export(cluster, clients, target):
    """Only the log servers, the store and Kafka come back, and an export must hold every answered event."""
    strike(cluster, target, cluster.every("node"))
    cluster.do("start", [process for process in cluster.processes if process["role"] != "node"], quietly=True)
    listens = lambda server: request(server["http"], "GET", "/")[0] != "refused"
    wait_until(lambda: all(map(listens, cluster.every("s3") + cluster.every("log"))), PATIENCE_S)
    if not isinstance(snapshot := export(cluster.binary, cluster.config, cluster.folder.parent / "replayed"), Snapshot):
        raise RuntimeError(f"the export without nodes failed: {snapshot}")
    clients.record.snapshots.append(snapshot)


def with_lost_disks(cluster, _clients, target):
    """One log server and one node of each shard come back empty."""
    strike(cluster, target)
    cluster.do("wipe", [cluster.any("log"), *cluster.one_of_each_shard()])


def with_bad_broker(act):
    """One broker, each in turn, comes back with an empty or old disk, and is simply started."""

    def moment(cluster, _clients, target):
        cluster.numbers["bad disks"] += 1
        broker = cluster.every("broker")[-cluster.numbers["bad disks"] % cluster.options.brokers]
        if act == "restore":
            cluster.do("back-up", [broker])
            time.sleep(8)
        strike(cluster, target)
        cluster.do(act, [broker])

    return moment


MOMENTS = {
    "": at_any_time,
    "@checkpoint": in_checkpoint,
    "@image": in_image,
    "@trim": in_trim,
    "@recovery": in_recovery,
    "@crash": after_crash,
    "@export": then_export,
    "@lost-disk": with_lost_disks,
    "@empty-broker": with_bad_broker("wipe"),
    "@old-broker": with_bad_broker("restore"),
}
