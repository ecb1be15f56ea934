"""The ways to break the log servers. No step spoils more than one disk of a group, so nothing may be lost."""

import json
import shutil
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from signal import SIGKILL, SIGSTOP, SIGTERM

from clients import request
from faults import wait_until

PATIENCE_S = 120


def lanes_held(address):
    status, body = request(address, "GET", "/v1/status", timeout_s=5)
    return json.loads(body)["lanes"] if status == 200 else []


def not_counting(addresses):
    """The log servers that do not count toward the majority of each of their lanes."""
    return [at for at in addresses if not (lanes := lanes_held(at)) or not all(lane["counts"] for lane in lanes)]


def await_rejoin(cluster):
    addresses = [server["http"] for server in cluster.every("log")]
    if not wait_until(lambda: not not_counting(addresses), PATIENCE_S):
        raise RuntimeError(f"after {PATIENCE_S} s, the log servers at {not_counting(addresses)} do not count again")


def any_leader(cluster):
    leads = lambda server: any(lane["role"] == "leader" for lane in lanes_held(server["http"]))
    servers = cluster.random.sample(cluster.every("log"), len(cluster.every("log")))
    return next(filter(leads, servers), servers[0])


def backup_of(cluster, server):
    """A server's first backup is kept, so later steps restore ever older disks."""
    backup = cluster.folder.parent / "old" / server["name"]
    if not backup.exists():
        cluster.strike([server], SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(server["dir"], backup)
        cluster.wake([server])
        time.sleep(3)
    return backup


def spoil(cluster, server, how, together=()):
    """Kills a server, with any others at the same moment, and leaves its disk empty, old or corrupt."""
    backup = how == "old" and backup_of(cluster, server)
    cluster.strike([server, *(process for process in together if process is not server)])
    print(f"    the disk of {server['name']} is {how}", flush=True)
    if how != "corrupt":
        cluster.wipe(server)
        return backup and shutil.copytree(backup, server["dir"])
    for lane in sorted(Path(server["dir"]).glob("lanes/lane-*[0-9]")):
        data = (path := max(lane.glob("wal/*.wal"))).read_bytes()
        at, cut = int(len(data.rstrip(b"\0")) * cluster.random.uniform(0.5, 1)), cluster.random.random() < 0.4
        path.write_bytes(data[:at] + (cluster.random.randbytes(16) + data[at + 16 :]) * (not cut))


@contextmanager
def running(cluster, process):
    """Runs one process by hand, which `local up` cannot do."""
    verb = "log-server" if process["role"] == "log" else "node"
    with cluster.start_node(cluster.config, process["name"], "by-hand.log", verb) as child:
        try:
            yield child
        finally:
            child.kill()


def hide_the_only_good_copy(cluster, clients):
    """One server lags, one loses its disk, and the third is down. The first two are a majority, and must not go on.

    The nodes lose their disks and memory too, so that none could notice a loss.
    """
    behind, spoilt, good = cluster.random.sample(cluster.every("log"), 3)
    backup_of(cluster, spoilt)
    cluster.strike([behind], SIGSTOP)
    time.sleep(3)
    spoil(cluster, spoilt, cluster.random.choice(("empty", "old")), [good, *cluster.every("node")])
    with ExitStack() as stack:
        for node in cluster.every("node"):
            cluster.wipe(node)
        for process in (spoilt, *cluster.every("node")):
            stack.enter_context(running(cluster, process))
        cluster.wake([behind])
        if clients.probe.post_one(10):
            raise RuntimeError(f"the order log went on without {good['name']}, which has the only good copy")
    cluster.up()
    # Without Kafka, only an answer can tell what became of that request.
    clients.probe.insist(clients.probe.requests[-1], PATIENCE_S)


def crash_loop(cluster, _clients):
    """Kills and restarts servers faster than they can rejoin."""
    cluster.strike(servers := cluster.every("log"))
    with ExitStack() as stack:
        children = {server["name"]: stack.enter_context(running(cluster, server)) for server in servers}
        for _ in range(30):
            time.sleep(cluster.random.choice((0.02, 0.1, 0.3, 1)))
            server = cluster.random.choice(servers)
            if (code := children[server["name"]].poll()) is not None:
                raise RuntimeError(f"{server['name']} stopped by itself, with {code}; see by-hand.log")
            children[server["name"]].kill()
            children[server["name"]].wait()
            children[server["name"]] = stack.enter_context(running(cluster, server))


def rejoin_and_lose_another(cluster, _clients):
    """A server that says that it counts again must be able to stand in for any other."""
    first, second = cluster.random.sample(cluster.every("log"), 2)
    spoil(cluster, first, cluster.random.choice(("empty", "old", "corrupt")))
    cluster.up()
    await_rejoin(cluster)
    spoil(cluster, next(server for server in cluster.every("log") if server["name"] == second["name"]), "empty")


def strike_some(count, signal, seconds=0):
    return lambda c, _: (c.strike(c.random.sample(c.every("log"), count), signal), time.sleep(seconds))


def spoil_one(how, *roles):
    return lambda c, _: spoil(c, any_leader(c), how, [process for role in roles for process in c.every(role)])


# Results and answers must go on while one of these lasts.
LOG_MASKED = {
    "kill-log": lambda c, _: c.strike([any_leader(c)]),
    "stop-log": lambda c, _: c.strike([any_leader(c)], SIGTERM),
    "pause-log": lambda c, _: (c.strike([any_leader(c)], SIGSTOP), time.sleep(6)),
    "wipe-log": spoil_one("empty"),
    "old-log-disk": spoil_one("old"),
    "corrupt-log-disk": spoil_one("corrupt"),
    "rejoin-and-lose-another": rejoin_and_lose_another,
}
LOG_FAULTS = LOG_MASKED | {
    "kill-log-majority": strike_some(2, SIGKILL),
    "pause-log-majority": strike_some(2, SIGSTOP, 6),
    "kill-logs": strike_some(3, SIGKILL),
    "kill-logs-wipe-one": spoil_one("empty", "log", "node"),
    "kill-logs-age-one": spoil_one("old", "log", "node"),
    "kill-logs-corrupt-one": spoil_one("corrupt", "log", "node"),
    "hide-the-only-good-copy": hide_the_only_good_copy,
    "log-crash-loop": crash_loop,
}
