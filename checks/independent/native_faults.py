"""The cluster of native.py, in three zones, and its steps. Each kill is a power cut, unless it is called a crash."""

import argparse
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import cuts
from cut_changes import Repeating, await_moment, other_lanes, other_layout
from powered import PATIENCE_S, Powered, say
from stage import wait_until

ZONES, SPARE_LISTENERS = 3, 8
SET_ASIDE = "a checkpoint waits on disk"


class Native(Powered):
    def __init__(self, binary: Path, folder: Path, options: argparse.Namespace) -> None:
        super().__init__(binary, folder, options)
        count = 1 if options.embedded else options.shards * options.replicas + SPARE_LISTENERS
        self.listeners = [f"127.0.0.1:{next(self.ports)}" for _ in range(count)]

    def all_listeners(self) -> list[str]:
        """Also those that only a resize puts to use."""
        return self.listeners

    def add(self, role: str, shard: int | None = None) -> dict:
        process = super().add(role, shard)
        if role != "s3":
            process["zone"] = process["number"] % ZONES
            process["settings"] = f'zone = "zone-{process["zone"]}"\n' * self.has_zones()
        if role == "node":
            taken = {node.get("kafka") for node in self.processes}
            process["kafka"] = next(address for address in self.listeners if address not in taken)
            process["settings"] += f'kafka = "{process["kafka"]}"\n'
        return process

    def has_zones(self) -> bool:
        """A resize draws its layout without regard to zones."""
        return not any("resize" in step for step in self.options.steps)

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


def in_change(prepare: Callable) -> Callable:
    def moment(cluster: Native, _clients: dict, target: str) -> None:
        prepare(cluster)
        cluster.publish()
        cluster.start_all()
        command = Repeating(cluster, "layout", "apply")
        if target != "nothing":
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


MOMENTS = {name: cuts.MOMENTS[name] for name in ("", "@checkpoint", "@trim", "@recovery", "@crash", "@lost-disk")} | {
    "@paused": held("pause", 6),
    "@long-paused": held("pause", 25),
    "@crashed": held("crash", 6),
    "@stopped": held("stop", 2),
    "@wiped": held("wipe", 2),
    "@old-disk": held("restore", 2),
    "@lanes": in_change(other_lanes),
    "@resize": in_change(other_layout),
}
STEPS: dict[str, Callable] = {target + name: partial(moment, target=target) for target in cuts.TARGETS for name, moment in MOMENTS.items()}
STEPS["outage"] = store_outage
STEPS |= {
    f"outage+{act}-{target}-{when}": partial(store_outage, act=act, target=target, when=when)
    for act in ("kill", "wipe", "pause") for target in cuts.TARGETS for when in ("during", "after")
}  # fmt: skip
