"""Moments that cut no power: broken links, and slow or full disks. Each lasts until the cluster is next brought up."""

import os
import time
from contextlib import suppress
from itertools import combinations
from pathlib import Path

import links
from cuts import TARGETS
from powered import Powered, names, say

SECONDS, SLOWEST_FSYNC_MS = 7, 800


def mend_links() -> None:
    if not (dropped := links.mend()):
        raise RuntimeError("the cut links have dropped no packet")
    say(dropped, "packets were dropped")


def isolated(cluster: Powered, _clients: object, target: str) -> None:
    say("isolate", *names(victims := TARGETS[target](cluster)))
    cluster.mending.callback(mend_links)
    links.isolate(victims)
    time.sleep(SECONDS)


def split(cluster: Powered, _clients: object, target: str) -> None:
    """Clients, Kafka and the store still reach both sides, so the smaller one has every chance to answer wrongly."""
    say("split off", *names(victims := TARGETS[target](cluster)))
    cluster.mending.callback(mend_links)
    links.separate(victims, [process for process in cluster.all_of("node", "log") if process not in victims])
    time.sleep(SECONDS)


def flapping(cluster: Powered, _clients: object, target: str) -> None:
    """Again and again, another third of the links within the target is cut."""
    pairs = list(combinations(TARGETS[target](cluster), 2))
    for _ in range(8):
        for one, other in cluster.random.sample(pairs, len(pairs) // 3):
            links.separate([one], [other])
        time.sleep(cluster.random.choice((0.2, 0.7, 2)))
        say(links.mend(), "packets were dropped")


def slow_disk(cluster: Powered, _clients: object, target: str) -> None:
    say("slow down", *(victims := names(TARGETS[target](cluster))))
    for setting in (cluster.traps.settings[name] for name in victims):
        cluster.mending.callback(setattr, setting, "longest_delay_us", setting.longest_delay_us)
        setting.longest_delay_us = 1000 * SLOWEST_FSYNC_MS
    time.sleep(SECONDS)


def fill(path: Path) -> None:
    with open(path, "ab") as filler:
        for size in (1 << 26, 1 << 20, 1 << 12):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)


def full_disk(cluster: Powered, _clients: object, target: str) -> None:
    """Whatever room they free is taken too. As in cluster.py, a process may stop on a full disk."""

    def make_room() -> None:
        for filler in fillers:
            filler.unlink()
        if stopped := [process for process in victims if process["pid"] and cluster.started[process["name"]].poll()]:
            say(*names(stopped), "stopped on the full disk")
            cluster.end(stopped)

    victims = TARGETS[target](cluster)
    disks = {process["disk"] for process in victims} | ({"store"} & cluster.disks.keys() if target in ("store", "everything") else set())
    fillers = [cluster.disks[name].path / "filler" for name in disks]
    say("fill", *sorted(disks))
    cluster.mending.callback(make_room)
    for _ in range(10 * SECONDS):
        for filler in fillers:
            fill(filler)
        time.sleep(0.1)


MOMENTS = {"@isolated": isolated, "@split": split, "@flapping": flapping, "@slow-disk": slow_disk, "@full-disk": full_disk}
