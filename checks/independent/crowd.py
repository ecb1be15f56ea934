"""Large epochs of many groups, on tables that are large enough to leave a small node's memory.

The usual workload has neither: its epochs are small, and its few hot accounts make one group of each.
"""

import json
import re
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from clients import read_rows, request
from keyed import Poster, Request
from model import DAY_MS
from workload import CROWD_START

BURST_EVENTS = 20_000
BURST_EVERY_S = 20
# A bound of the histograms.
LARGE_EVENTS = 4096
LEAST_MEMORY_MIB = 64


class Crowd(Poster):
    """Posts bursts of transfers among the crowd's wallets, and reads some of the rows that each has touched."""

    def __init__(self, clients, is_tangled):
        super().__init__(clients, "crowd")
        self.is_tangled = is_tangled
        self.wanted, self.sending, self.touched = threading.Event(), threading.Event(), []

    def new(self, stated_s, key=None):
        # A narrow burst has long chains of dependent events, and a wide one touches every slot.
        width = min(self.record.crowd, self.random.choice((25_000, 60_000, self.record.crowd)))
        if self.is_tangled:
            # Most of an epoch is then one group.
            width = min(self.record.crowd, self.random.choice((100, 500, 2000)))
        wallet = lambda: CROWD_START + self.random.randrange(width)
        values, self.touched, number = [], [], len(self.requests)
        for line in range(BURST_EVENTS):
            # Some ids are those of another line, of this burst or of the one before.
            name = (number - line % 2, self.random.randrange(BURST_EVENTS)) if line % 99 == 0 else (number, line)
            event = {"id": "crowd:%d:%d" % name, "time": number // 9 * DAY_MS, "from": wallet(), "to": wallet()}
            values.append(json.dumps(event | {"amount": self.random.randint(1, 700), "currency": "USD"}).encode())
            self.touched += [("wallets", event["to"]), ("limits", event["from"]), ("entries", event["id"])]
        self.requests.append(Request(self.random.randbytes(8).hex(), "transfers", "batch", values, stated_s))
        self.sending.set()
        return self.requests[-1]

    def run(self):
        while not self.stop.is_set():
            self.wanted.clear()
            if not self.post_one(self.record.window_s):
                self.record.incidents.append(f"a burst got no results: {[copy.outcome for copy in self.requests[-1].copies]}")
            keys = list(set(self.random.sample(self.touched, 600)))
            self.record.reads += filter(None, (read_rows(address, keys) for address in self.cluster.addresses[:2]))
            self.wanted.wait(BURST_EVERY_S)
        self.finish()

    def rush(self):
        """Returns while a burst is likely to be running, so that a fault can strike it."""
        self.sending.clear()
        self.wanted.set()
        self.sending.wait(5)
        time.sleep(self.cluster.random.uniform(0.01, 0.15))


class Coverage:
    """Counts what the nodes say that they did, so that a run shows which paths it took. It judges nothing."""

    def __init__(self, clients):
        self.cluster, self.stop = clients.cluster, clients.stop
        self.moves, self.states, self.large_epochs = Counter(), {}, {}

    def run(self):
        while not self.stop.wait(0.5):
            for node in self.cluster.every("node"):
                with suppress(OSError):
                    self.look_at(node)

    def look_at(self, node):
        status, body = request(node["http"], "GET", "/v1/status", timeout_s=0.5)
        for table in (json.loads(body).get("state_store") or {}).get("tables", []) if status == 200 else ():
            state = "resident" if table["resident"] else "whole" if table["whole"] else "partly cached"
            state += " with an image" * bool(table["image_bytes"])
            if state != (before := self.states.get((node["name"], table["name"]), "new")):
                self.moves[table["name"], before, state] += 1
            self.states[node["name"], table["name"]] = state
        metrics = request(node["http"], "GET", "/metrics", timeout_s=0.5)[1].decode()
        for name in ("epoch_events", "largest_group_events"):
            if buckets := re.findall(rf'ledgerline_{name}_bucket{{.*le="(.*?)".*}} (\d+)', metrics):
                small = max(int(count) for bound, count in buckets if float(bound) <= LARGE_EVENTS)
                self.large_epochs[name, node["pid"]] = int(buckets[-1][1]) - small

    def show(self):
        for (table, before, after), times in sorted(self.moves.items()):
            print(f"{table}: {before} -> {after}, {times} times")
        for name in ("epoch_events", "largest_group_events"):
            count = sum(count for (metric, _), count in self.large_epochs.items() if metric == name)
            print(f"{name} was over {LARGE_EVENTS} {count} times, over all nodes", flush=True)


def deal_cores(cluster):
    """From their next start, the replicas of each shard have the given cores in turn, and so differ in their threads."""
    taken = Counter()
    for node in cluster.every("node") if len(cluster.cores) > 1 else ():
        cores, path = cluster.cores[(node["shard"] + taken[node["shard"]]) % len(cluster.cores)], Path(f"{node['dir']}.toml")
        taken[node["shard"]] += 1
        path.write_text(re.sub(r"(?m)^cores *=.*", f"cores = {cores}", path.read_text()))


def set_memory(cluster, mib):
    cluster.order("tune", "allow_exceeding_memory=true")
    cluster.order("tune", f"memory_mib={mib}")


def less_memory(cluster, nodes):
    """The nodes restart with too little memory for their tables, and are killed again while they adapt to that."""
    set_memory(cluster, LEAST_MEMORY_MIB)
    cluster.do("kill", nodes)
    for _ in range(3):
        with cluster.running(nodes):
            time.sleep(cluster.random.uniform(0.3, 3))


def more_memory(cluster, _clients):
    set_memory(cluster, cluster.memory_mib)
    cluster.do("kill", cluster.every("node"))


MEMORY = {
    "less-memory": lambda c, _: less_memory(c, c.every("node")),
    "less-memory-for-one-of-each-shard": lambda c, _: less_memory(c, c.one_of_each_shard()),
    "more-memory": more_memory,
}
