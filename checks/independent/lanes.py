"""Adds and retires lanes, and balances partitions, under load and while other faults strike.

Keys are sent again across every change. The usual checks judge that, the order of each partition, and `.posted`.
"""

import json
import subprocess
import threading
import time
from collections import Counter
from contextlib import contextmanager, nullcontext
from functools import partial
from time import monotonic as now

from faults import crash_loop
from keyed import Poster, Request
from local import resize
from log_faults import any_leader, spoil
from model import TOPICS
from posted_checks import grouped
from runbooks import export_without_nodes

PATIENCE_S = 120
MOST_LANES = 24
REPEATED_KEYS = 48
LONG_LINES = 500
POSITIONS_PER_LANE = 1_000_000


class Applying(threading.Thread):
    """Repeats `layout apply` until it succeeds, as the documents tell an operator to."""

    def __init__(self, cluster, flags, command=("layout", "apply")):
        super().__init__(daemon=True)
        self.words, self.lines = [cluster.binary, *command, "--config", cluster.config, *flags], []
        self.command, self.runs, self.is_given_up = None, 0, False
        self.start()

    def run(self):
        while not self.is_given_up and (not self.command or self.command.wait()):
            time.sleep(0.5 if self.command else 0)
            self.command = subprocess.Popen(self.words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            self.runs += 1
            for line in self.command.stdout:
                self.lines.append(line.strip())

    def reach(self, words):
        """Returns as soon as the command has said this, or has ended."""
        deadline = now() + PATIENCE_S
        while self.is_alive() and not any(words in line for line in self.lines) and now() < deadline:
            time.sleep(0.002)

    def finish(self, when):
        self.join(PATIENCE_S)
        if self.is_alive():
            self.is_given_up = True
            self.command.kill()
            raise RuntimeError(f"`layout apply` did not succeed within {PATIENCE_S} s {when}: {self.lines[-5:]}")


class LongPoster(Poster):
    """Posts batches that take many small epochs, so that a change of the lanes finds one half done."""

    def new(self, stated_s, key=None):
        events = [json.dumps(self.workload.event("transfers")).encode() for _ in range(LONG_LINES)]
        self.requests.append(Request(self.random.randbytes(8).hex(), "transfers", "batch", events, stated_s))
        return self.requests[-1]

    @contextmanager
    def posting(self):
        def run():
            while not stop.wait(0.05):
                self.post_one(PATIENCE_S)

        stop, thread = threading.Event(), threading.Thread(target=run, daemon=True)
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()
            self.finish()


@contextmanager
def dealing(clients):
    """Keys of every age are repeated afterwards, and some are misused."""
    probe = clients.probe
    probe.expect_answers("before the lanes changed")
    began = now()
    with LongPoster(clients, f"long{len(clients.record.deals)}").posting():
        yield
    clients.record.deals.append((began, now()))
    known = [request for request in probe.answered if now() - request.first < clients.record.window_s]
    known = probe.random.sample(known, min(REPEATED_KEYS, len(known)))
    for start in range(0, len(known), 8):
        probe.expect_remembered(known[start : start + 8], "after the lanes changed")


def other_count(cluster, way):
    """Adding goes beyond the most that there have been, so that groups are founded. Reviving takes retired lanes up again.

    If that way is closed, any count up to the most will do. A ledger that has only ever had one lane can only add some.
    """
    present = cluster.settings()["order_log"]["lanes"]
    cluster.most_lanes = most = max(present, getattr(cluster, "most_lanes", 0))
    counts = {"add": range(most + 1, min(most + 3, MOST_LANES) + 1), "retire": range(1, present)}
    counts["revive"] = range(present + 1, most + 1)
    return cluster.random.choice(counts[way] or [count for count in range(1, most + 1) if count != present] or counts["add"])


@contextmanager
def leaning(cluster, clients):
    """Two partitions that are as far apart as there are lanes share a lane, unless an earlier deal has moved one."""
    lanes, stop = cluster.settings()["order_log"]["lanes"], threading.Event()
    first = cluster.random.randrange(TOPICS["payments"] - lanes)
    thread = threading.Thread(target=clients.lean_on, args=("payments", (first, first + lanes), stop), daemon=True)
    thread.start()
    try:
        time.sleep(8)
        yield
    finally:
        stop.set()
        thread.join()


def apply(cluster, clients, way, fault):
    def begin():
        # From this order on, the stage counts the ledger as recovered only once it has those lanes.
        if way != "balance":
            cluster.order("lanes", other_count(cluster, way))
        return Applying(cluster, ["--balance"] * (way == "balance"))

    applying = fault(cluster, clients, begin)
    applying.finish("after all was mended")
    said = [line for line in applying.lines if "busiest" in line][-1:] + applying.lines[-1:]
    print(f"    `layout apply` ran {applying.runs} times:", *said, flush=True)
    for complaint, times in Counter(line for line in applying.lines if line.lower().startswith("error")).items():
        print(f"        {times} times, {complaint[:200]}", flush=True)


def change(way, fault):
    def step(cluster, clients):
        with dealing(clients), leaning(cluster, clients) if way == "balance" else nullcontext():
            apply(cluster, clients, way, fault)

    return step


def before(strike):
    """The change must succeed while this fault lasts."""

    def fault(cluster, clients, begin):
        strike(cluster, clients)
        (applying := begin()).finish("during the fault")
        clients.probe.expect_answers("after the lanes changed during the fault")
        return applying

    return fault


def at(words, strike, latest_s=0.15):
    """The fault strikes just after the command has said these words, and is mended a little later."""

    def fault(cluster, clients, begin):
        (applying := begin()).reach(words)
        time.sleep(cluster.random.uniform(0, latest_s))
        print("    the fault follows:", *applying.lines[-1:], flush=True)
        if cluster.random.random() < 0.5 and applying.command:
            applying.command.kill()
        strike(cluster, clients)
        time.sleep(cluster.random.uniform(0, 3))
        cluster.up()
        return applying

    return fault


def sleep_through(cluster, clients, begin, restarts_log=False):
    """One replica of each shard sleeps from the approval on, and is its shard's only one when it wakes.

    If the log has restarted meanwhile, the sleeper checks its old lanes against results of the new ones.
    """
    (applying := begin()).reach("approved")
    cluster.do("pause", sleepers := cluster.one_of_each_shard())
    time.sleep(5)
    for act in ("kill", "start") * restarts_log:
        cluster.do(act, cluster.every("log"))
    clients.probe.expect_answers("while replicas slept through a change of the lanes")
    cluster.do("kill", [node for node in cluster.every("node") if node["name"] not in {it["name"] for it in sleepers}])
    cluster.do("start", sleepers)
    clients.probe.expect_answers("from replicas that slept through a change of the lanes")
    cluster.up()
    return applying


def does(act, *roles):
    return lambda cluster, _: cluster.do(act, [process for role in roles for process in cluster.every(role)])


def strikes(name):
    return lambda cluster, _: cluster.order("strike", name)


FOUNDING, SWITCH = "creating the new lanes", "approved"
FAULTS = {
    "": before(lambda *_: None),
    "+dead-log": before(lambda c, _: c.do("kill", [any_leader(c)])),
    "+paused-log": before(lambda c, _: c.do("pause", [any_leader(c)])),
    "+wiped-log": before(lambda c, _: spoil(c, any_leader(c), "empty")),
    "+isolated-log": before(strikes("isolate-log")),
    "+mute-log": before(strikes("mute-log")),
    "+deaf-log": before(strikes("deafen-log")),
    "+dead-broker": before(strikes("kill-broker")),
    "+kill-founder": at(FOUNDING, lambda c, _: c.do("kill", [c.any("log")])),
    "+pause-founder": at(FOUNDING, lambda c, _: c.do("pause", [c.any("log")])),
    "+wipe-founder": at(FOUNDING, lambda c, _: c.do("wipe", [c.any("log")])),
    "+kill-founders": at(FOUNDING, does("kill", "log")),
    "+kill-nodes": at(SWITCH, does("kill", "node")),
    "+wipe-nodes": at(SWITCH, does("wipe", "node")),
    "+old-disks": at(SWITCH, does("restore", "node")),
    "+kill-logs": at(SWITCH, does("kill", "log")),
    "+pause-brokers": at(SWITCH, does("pause", "broker")),
    "+pause-store": at(SWITCH, does("pause", "s3")),
    "+split": at(SWITCH, strikes("split")),
    "+kill-everything": at(SWITCH, strikes("kill-everything")),
    "+lose-result-tails": at(SWITCH, lambda c, _: c.order("lose-result-tails")),
    "+crash-loop": at(SWITCH, crash_loop),
    "+export": at(SWITCH, export_without_nodes),
    "+sleepers": sleep_through,
    "+sleepers+kill-logs": partial(sleep_through, restarts_log=True),
}
LANES = {
    f"{way}-lanes{name}": change(way, fault)
    for way in ("add", "retire", "revive", "balance")
    for name, fault in FAULTS.items()
    if way == "add" or "founder" not in name
}


def resize_lanes(cluster, clients, is_interrupted):
    with dealing(clients):
        present = cluster.settings()["order_log"]["lanes"]
        lanes = cluster.random.choice([count for count in range(1, 17) if count != present])
        resize(cluster, is_interrupted, "--lanes", str(lanes))


LOCAL_LANES = {
    "resize-lanes": lambda c, clients: resize_lanes(c, clients, False),
    "interrupted-resize-lanes": lambda c, clients: resize_lanes(c, clients, True),
}


def show_crossings(record):
    """Prints how much of the record crossed a change of the lanes. It judges nothing."""
    if not record.deals:
        return
    crossed, misused = Counter(), 0
    for copies in grouped(record.copies, lambda copy: copy.key).values():
        first_end = min((copy.end for copy in copies if copy.outcome == 200), default=now())
        for copy in copies:
            deals = sum(first_end < began and ended < copy.start for began, ended in record.deals)
            crossed[deals] += copy.outcome == 200
            misused += deals > 0 and copy.outcome == 422
    print("copies that got the first answer after so many changes of the lanes:", {n: crossed[n] for n in sorted(crossed) if n and crossed[n]})
    print(f"{misused} other bodies were refused after a change")
    requests = grouped(record.answers, lambda answer: answer.start).values()
    parted = sum(len({answer.result["position"] // POSITIONS_PER_LANE for answer in lines}) > 1 for lines in requests)
    print(f"{parted} requests began in one lane and ended in another")
    print(f"`.posted` has records of {len({m.partition for m in record.posted})} lanes")
