"""A `local up` cluster, and the steps that hold `local` itself to its promises."""

import json
import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from signal import SIGKILL, SIGSTOP

from stage import Cluster, wait_until


def alive(pid):
    """A process holds its locks and ports until the last of its threads has ended."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def birth(pid):
    """When the process began, which tells it from a later process or thread that was given its pid."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]


class Local(Cluster):
    def local(self, verb, *flags):
        self.command("local", verb, "--dir", self.folder, *flags)
        self.learn(json.loads((self.folder / "cluster.json").read_text()))

    def up(self, *flags):
        self.local("up", *flags)

    def close(self):
        self.local("down")

    start = up

    def do(self, act, processes):
        processes = [process for process in processes if process["pid"]]
        for process in processes:
            with suppress(ProcessLookupError):
                os.kill(process["pid"], {"kill": SIGKILL, "pause": SIGSTOP}[act])
        if act == "kill" and not wait_until(lambda: not any(alive(process["pid"]) for process in processes), 60):
            raise RuntimeError("a process outlived SIGKILL")
        for process in processes if act == "kill" else ():
            process["pid"] = None

    def expect_no_stop(self):
        if stopped := [process["name"] for process in self.processes if process["pid"] and not alive(process["pid"])]:
            raise RuntimeError(f"{stopped} stopped unasked; see output.log in their folders")


def resize(cluster, is_interrupted, *more_flags):
    """An interruption kills the command and every old node, at some point of the resize. `local up` must finish it."""
    now = len({node["shard"] for node in cluster.every("node")})
    shards, replicas = cluster.random.choice([n for n in range(1, 6) if n != now]), cluster.random.choice((2, 3))
    print(f"    to {shards} shards of {replicas}", *more_flags, flush=True)
    flags = ["--shards", str(shards), "--replicas", str(replicas), *more_flags]
    if is_interrupted:
        words = [cluster.binary, "local", "resize", "--dir", cluster.folder, *flags]
        with subprocess.Popen(words, stdout=subprocess.DEVNULL) as command:
            time.sleep(cluster.random.uniform(1, 6))
            command.kill()
        cluster.do("kill", cluster.every("node"))
        cluster.up()
    else:
        cluster.local("resize", *flags)
    if (found := sorted(node["shard"] for node in cluster.every("node"))) != sorted([*range(shards)] * replicas):
        raise RuntimeError(f"the nodes hold the shards {found}, not {shards} of {replicas} replicas")


def down_twice(cluster, _clients):
    before = cluster.processes
    born = {process["pid"]: birth(process["pid"]) for process in before}
    for _ in range(2):
        cluster.close()
        left = [process["name"] for process in cluster.processes if process["pid"] is not None]
        left += [process["name"] for process in before if alive(pid := process["pid"]) and birth(pid) == born[pid]]
        if left or len(cluster.processes) != len(before):
            raise RuntimeError(f"after `local down`, {len(cluster.processes)} are listed, and {left} run or have a pid")


LOCAL = {
    "resize": lambda c, _: resize(c, False),
    "interrupted-resize": lambda c, _: resize(c, True),
    "down": lambda c, _: c.close(),
    "down-twice": down_twice,
    # `local up` must mend these.
    "kill-node": lambda c, _: c.do("kill", [c.any("node")]),
    "pause-shard": lambda c, _: c.do("pause", c.any_shard()),
    "kill-everything": lambda c, _: c.do("kill", c.processes),
}
