"""The ways to break the log servers. No step spoils more than one disk of a group, so nothing may be lost."""

import json
import time
from contextlib import suppress
from pathlib import Path

from clients import request
from faults import step
from stage import wait_until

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


def back_up(cluster, server):
    """A server's first backup is kept, so later steps restore ever older disks."""
    if server["name"] not in cluster.backed_up:
        cluster.backed_up.add(server["name"])
        cluster.do("back-up", [server])
        time.sleep(3)


def lose_notes(server: dict[str, str]) -> None:
    """Takes what a reboot takes from a dead log server, which then cannot prove its disk whole."""
    with suppress(FileNotFoundError):
        ledger = Path(server["dir"], "ledger-id").read_text().strip()
        Path(f"/dev/shm/ledgerline-{ledger}-{server['name']}.notes").unlink()


def spoil(cluster, server, how, together=(), rebooted=()):
    """Kills a server, with any others at the same moment, and leaves its disk empty, old or corrupt."""
    if how == "old":
        back_up(cluster, server)
    cluster.do("kill", [server, *together])
    for other in rebooted:
        lose_notes(other)
    if how != "corrupt":
        return cluster.do({"empty": "wipe", "old": "restore"}[how], [server])
    print(f"    every lane of {server['name']} is corrupt", flush=True)
    for lane in sorted(Path(server["dir"]).glob("lanes/lane-*[0-9]")):
        data = (path := max(lane.glob("wal/*.wal"))).read_bytes()
        at, cut = int(len(data.rstrip(b"\0")) * cluster.random.uniform(0.5, 1)), cluster.random.random() < 0.4
        path.write_bytes(data[:at] + (cluster.random.randbytes(16) + data[at + 16 :]) * (not cut))


def hide_the_only_good_copy(cluster, clients):
    """One server lags, one loses its disk, and the third is down. The first two are a majority, and must not go on.

    The nodes lose their disks and memory too, so that none could notice a loss.
    """
    behind, spoilt, good = cluster.random.sample(cluster.every("log"), 3)
    back_up(cluster, spoilt)
    cluster.do("pause", [behind])
    time.sleep(3)
    spoil(cluster, spoilt, cluster.random.choice(("empty", "old")), [good, *cluster.every("node")])
    cluster.do("wipe", cluster.every("node"))
    with cluster.running([spoilt, *cluster.every("node")]):
        cluster.do("start", [behind])
        if clients.probe.post_one(10):
            raise RuntimeError(f"the order log went on without {good['name']}, which has the only good copy")
    cluster.up()
    # Without Kafka, only an answer can tell what became of that request.
    clients.probe.insist(clients.probe.requests[-1], PATIENCE_S)


def crash_loop(cluster, _clients):
    """Kills and restarts servers faster than they can rejoin."""
    cluster.do("kill", servers := cluster.every("log"))
    with cluster.running(servers):
        for _ in range(30):
            time.sleep(cluster.random.choice((0.02, 0.1, 0.3, 1)))
            server = cluster.random.choice(servers)
            for act in ("kill", "start"):
                cluster.do(act, [server], quietly=True)


def rejoin_and_lose_another(cluster, _clients):
    """A server that says that it counts again must be able to stand in for any other."""
    first, second = cluster.random.sample(cluster.every("log"), 2)
    spoil(cluster, first, cluster.random.choice(("empty", "old", "corrupt")))
    cluster.up()
    await_rejoin(cluster)
    spoil(cluster, second, "empty")


def leader(cluster):
    return [any_leader(cluster)]


def some(count):
    return lambda cluster: cluster.random.sample(cluster.every("log"), count)


def spoil_one(how, *roles):
    return lambda c, _: spoil(c, any_leader(c), how, [process for role in roles for process in c.every(role)])


def reboot_all_and_spoil_one(how):
    """No server has a proof, so each lane must be founded again, from the best copy."""
    return lambda c, _: spoil(c, any_leader(c), how, c.every("log") + c.every("node"), rebooted=c.every("log"))


# Results and answers must go on while one of these lasts.
LOG_MASKED = {
    "kill-log": step("kill", leader),
    "stop-log": step("stop", leader),
    "pause-log": step("pause", leader, 6),
    "wipe-log": spoil_one("empty"),
    "old-log-disk": spoil_one("old"),
    "corrupt-log-disk": spoil_one("corrupt"),
    "rejoin-and-lose-another": rejoin_and_lose_another,
}
LOG_FAULTS = LOG_MASKED | {
    "kill-log-majority": step("kill", some(2)),
    "pause-log-majority": step("pause", some(2), 6),
    "kill-logs": step("kill", some(3)),
    "kill-logs-wipe-one": spoil_one("empty", "log", "node"),
    "kill-logs-age-one": spoil_one("old", "log", "node"),
    "kill-logs-corrupt-one": spoil_one("corrupt", "log", "node"),
    "reboot-logs-wipe-one": reboot_all_and_spoil_one("empty"),
    "reboot-logs-age-one": reboot_all_and_spoil_one("old"),
    "reboot-logs-corrupt-one": reboot_all_and_spoil_one("corrupt"),
    "hide-the-only-good-copy": hide_the_only_good_copy,
    "log-crash-loop": crash_loop,
}
