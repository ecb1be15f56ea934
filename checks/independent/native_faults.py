"""The cluster of native.py, in three zones, and its steps. Each kill is a power cut, unless it is called a crash."""

import argparse
import json
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import cuts
import hardships
from cut_changes import Repeating, await_moment, in_deploy, next_version, other_lanes
from powered import PATIENCE_S, Powered, names, say
from stage import wait_until

ZONES, SPARE_LISTENERS = 3, 8
LAYOUT, VERSION = ("layout", "apply"), ("version", "activate")
SET_ASIDE = "a checkpoint waits on disk"


class Native(Powered):
    def __init__(self, binary: Path, folder: Path, options: argparse.Namespace) -> None:
        super().__init__(binary, folder, options)
        count = 1 if options.embedded else options.shards * options.replicas + SPARE_LISTENERS
        self.listeners = [f"127.0.0.1:{next(self.ports)}" for _ in range(count)]

    def all_listeners(self) -> list[str]:
        """Also those that only a resize puts to use."""
        return self.listeners

    def add(self, role: str, shard: int | None = None, zone: int | None = None) -> dict:
        process = super().add(role, shard)
        if role != "s3":
            process["zone"] = process["number"] % ZONES if zone is None else zone
            process["settings"] = f'zone = "zone-{process["zone"]}"\n'
        if role == "node":
            taken = {node.get("kafka") for node in self.processes}
            process["kafka"] = next(address for address in self.listeners if address not in taken)
            process["settings"] += f'kafka = "{process["kafka"]}"\n'
        return process

    def words(self, process: dict) -> list:
        return super().words(process) + (["--kafka-listen", process["kafka"]] if self.options.embedded else [])


def any_zone(cluster: Native) -> list[dict]:
    zone = cluster.random.randrange(ZONES)
    return [process for process in cluster.processes if process.get("zone") == zone]


cuts.TARGETS |= {"zone": any_zone, "nothing": lambda _: []}


def held(act: str, seconds: float) -> Callable:
    def moment(cluster: Native, _clients: dict, target: str) -> None:
        cluster.do(act, cuts.TARGETS[target](cluster))
        time.sleep(seconds)

    return moment


def old_disks(cluster: Native, _clients: dict, target: str) -> None:
    """A node's is from the start of the run, and a log server's a few seconds old."""
    victims = cuts.TARGETS[target](cluster)
    if servers := [process for process in victims if process["role"] == "log"]:
        cluster.do("back-up", servers)
        time.sleep(3)
    cluster.do("restore", victims)
    time.sleep(2)


def other_layout(cluster: Native) -> None:
    """Other shards and lanes, with each shard's replicas in different zones. Some nodes move, some leave, and some are new."""
    random, old = cluster.random, cluster.every("node")
    shards, replicas = random.choice(((1, 2), (2, 2), (2, 2), (3, 2), (1, 3)))
    willing = random.sample(old, random.randint(1, len(old)))
    for shard in range(shards):
        # One node always stays, from which clients can learn of the others.
        zones = sorted(random.sample(range(ZONES), ZONES), key=lambda zone: not shard and zone != willing[0]["zone"])
        for zone in zones[:replicas]:
            if node := next((node for node in willing if node in old and node["zone"] == zone), None):
                old.remove(node)
                node["shard"] = shard
            else:
                cluster.add("node", shard, zone)
    cluster.leaving = old
    say(f"to {shards} shards of {replicas}, without", names(old))
    other_lanes(cluster)


def expect_borne(cluster: Native, count: int) -> None:
    def borne() -> int:
        said = subprocess.run([cluster.binary, "status", "--json", "--config", cluster.config], capture_output=True).stdout
        return sum(zone["loss_is_borne"] for zone in json.loads(said)["zones"])

    if not wait_until(lambda: borne() == count, PATIENCE_S):
        raise RuntimeError(f"`status` says of {borne()} zones that their loss would be borne, and should of {count}")


def long_off(cluster: Native, _clients: dict) -> None:
    """Once a zone has been dead for 20 s, another log server may lose power."""
    expect_borne(cluster, ZONES)
    cluster.do("kill", lost := any_zone(cluster))
    time.sleep(30)
    expect_borne(cluster, 1)
    cluster.do("kill", other := [cluster.random.choice([server for server in cluster.every("log") if server not in lost])])
    cluster.do("start", other)


def replace_zone(cluster: Native, _clients: dict, also: str = "nothing", prepare: Callable | None = None, words: tuple[str, ...] = LAYOUT) -> None:
    """A zone is lost for good, perhaps in the midst of a change. That is then cancelled if it still can be, and repeated in the end."""
    if prepare:
        prepare(cluster)
        cluster.publish()
        await_moment(cluster, command := Repeating(cluster, *words), False)
        command.give_up()
        say("the command last said", command.lines[-1:])
    cluster.do("kill", (lost := any_zone(cluster)) + cuts.TARGETS[also](cluster))
    cluster.leaving = lost
    for process in lost:
        cluster.add(process["role"], process["shard"], process["zone"])
    cluster.retire()
    cluster.do("start", [process for process in cluster.processes if process["pid"]], quietly=True)
    if prepare:
        with suppress(RuntimeError):
            say(cluster.command("layout", "cancel", "--config", cluster.config).strip())
    cluster.publish()
    cluster.start_all()
    Repeating(cluster, "zones", "replace", "--lost", f"zone-{lost[0]['zone']}").finish("under load")
    if prepare:
        Repeating(cluster, *words).finish("after a zone was replaced")


def in_change(prepare: Callable, words: tuple[str, ...] = LAYOUT, fault: Callable | None = None) -> Callable:
    """A power cut meets the command, or else a fault that lasts for some seconds."""

    def moment(cluster: Native, clients: dict, target: str) -> None:
        prepare(cluster)
        cluster.publish()
        cluster.start_all()
        command = Repeating(cluster, *words)
        if fault:
            cluster.do("start", await_moment(cluster, command, False), quietly=True)
            fault(cluster, clients, target)
            cluster.mending.close()
            cluster.start_all()
        elif target != "nothing":
            cuts.strike(cluster, target, await_moment(cluster, command, False))
            cluster.start_all()
        command.finish("under load")
        cluster.retire()

    return moment


def store_outage(cluster: Native, clients: dict, act: str = "", target: str = "", when: str = "") -> None:
    """Freezes S3 until every node has set parts aside. An act may strike a target then, or while they are uploaded."""

    def counts() -> list[int]:
        return [cluster.log_of(node).read_text(errors="replace").count(SET_ASIDE) for node in cluster.every("node")]

    def strike() -> None:
        cluster.do(act, victims := cuts.TARGETS[target](cluster))
        time.sleep(3)
        cluster.do("start", victims)

    before = counts()
    cluster.do("pause", cluster.every("s3"))
    clients["plain"].padding = 10_000_000 // cluster.options.rate
    if not wait_until(lambda: all(now >= was + 3 for now, was in zip(counts(), before, strict=True)), PATIENCE_S):
        raise RuntimeError(f"the nodes had set {before} parts aside before the outage, and now only {counts()}")
    say("parts set aside:", counts())
    if when == "during":
        strike()
        time.sleep(5)
    clients["plain"].padding = 0
    cluster.do("start", cluster.every("s3"))
    if when == "after":
        time.sleep(cluster.random.uniform(0.3, 3))
        strike()


LASTING = hardships.MOMENTS | {
    "@off": held("kill", 4),
    "@paused": held("pause", 6),
    "@long-paused": held("pause", 25),
    "@crashed": held("crash", 6),
    "@stopped": held("stop", 2),
    "@wiped": held("wipe", 2),
    "@old-disk": old_disks,
}
MOMENTS = {name: cuts.MOMENTS[name] for name in ("", "@checkpoint", "@trim", "@recovery", "@crash", "@lost-disk")} | LASTING | {
    "@lanes": in_change(other_lanes),
    "@resize": in_change(other_layout),
    "@version": in_change(next_version, VERSION),
    "@deploy": in_deploy,
}
MOMENTS |= {f"{name}-in-resize": in_change(other_layout, LAYOUT, fault) for name, fault in LASTING.items()}
MOMENTS |= {f"{name}-in-version": in_change(next_version, VERSION, fault) for name, fault in LASTING.items()}
STEPS: dict[str, Callable] = {target + name: partial(moment, target=target) for target in cuts.TARGETS for name, moment in MOMENTS.items()}
STEPS |= {
    "zone@long-off": long_off,
    "zone@replaced": replace_zone,
    "everything+zone@replaced": partial(replace_zone, also="everything"),
    "zone@replaced-in-lanes": partial(replace_zone, prepare=other_lanes),
    "zone@replaced-in-version": partial(replace_zone, prepare=next_version, words=VERSION),
    "outage": store_outage,
}
STEPS |= {
    f"outage+{act}-{target}-{when}": partial(store_outage, act=act, target=target, when=when)
    for act in ("kill", "wipe", "pause") for target in cuts.TARGETS for when in ("during", "after")
}  # fmt: skip
# Events must be answered while one of these lasts.
MASKED = {target + name for target in ("node", "log", "zone") for name in LASTING} | {"zone@long-off"}
