"""Power cuts that meet an operator's command, which is then repeated. Keys of every age are sent again afterwards."""

import shutil
import time
from contextlib import contextmanager

import lanes
from clients import POSTED_TOPICS, RESULTS_TOPICS
from cuts import frozen_at, store_writers, strike
from keyed import Poster
from powered import PATIENCE_S, names, say
from runbooks import alerts
from stage import wait_until

FOUNDING, APPROVED = lanes.FOUNDING, lanes.SWITCH


class Probe(Poster):
    """Sends its requests side by side, since fsyncs are slow here."""

    def settles(self, request):
        return request.settled.wait(1) or self.insist(request, PATIENCE_S)

    def expect_answers(self, when):
        requests = [self.new(0) for _ in range(16)]
        for request in requests:
            self.hedge(request, 1)
        for request in requests:
            # Now and then the workload draws an event that is too large.
            if not self.settles(request) or not any(copy.outcome in (200, 413) for copy in request.copies):
                raise RuntimeError(f"a posted request got no results for {PATIENCE_S} s {when}: {request.copies[-4:]}")
        self.answered += requests
        return requests

    def expect_remembered(self, requests, when):
        """Sends each again, and every fourth also with another body."""
        requests = list(filter(self.may_repeat, requests + [self.impostor(request) for request in requests[::4]]))
        for request in requests:
            request.settled.clear()
            self.hedge(request, 1)
        for request in requests:
            if not self.settles(request) and self.may_repeat(request):
                raise RuntimeError(f"a known key got no answer for {PATIENCE_S} s {when}: {request.copies[-4:]}")


class Repeating(lanes.Applying):
    """Repeats any command until it succeeds."""

    def __init__(self, cluster, *words):
        self.cluster, self.title = cluster, " ".join(words)
        super().__init__(cluster, (), words)

    def kill(self):
        if self.command:
            self.command.kill()

    def give_up(self):
        self.is_given_up = True
        self.kill()

    def finish(self, when):
        try:
            has_ended = wait_until(lambda: self.cluster.expect_no_stop() or not self.is_alive(), PATIENCE_S)
        finally:
            self.give_up()
        if not has_ended:
            raise RuntimeError(f"`{self.title}` did not succeed in {self.runs} runs and {PATIENCE_S} s {when}: {self.lines[-4:]}")
        say(f"`{self.title}` ran {self.runs} times:", *self.lines[-1:])


@contextmanager
def dealing(clients):
    """As in lanes.py: long batches meet the change, and keys from before it are repeated after it."""
    probe, record, began = clients.probe, clients.record, time.monotonic()
    with lanes.LongPoster(clients, f"long{len(record.deals)}").posting():
        yield
    record.deals.append((began, time.monotonic()))
    known = [request for request in probe.answered if time.monotonic() - request.first < 2 * record.window_s]
    probe.expect_remembered(probe.random.sample(known, min(32, len(known))), "after the change")


def await_moment(cluster, command, is_founding):
    """Waits for one of the command's lines, and then a little, or for a step that it causes on a disk. Returns who froze there."""
    random, is_over = cluster.random, lambda: not command.is_alive()
    lines = {"layout apply": [FOUNDING] * 2 * is_founding + ["taking checkpoint", APPROVED, APPROVED], "version activate": [APPROVED]}
    if line := random.choice(lines.get(command.title, [None])):
        command.reach(line)
    if random.random() < 0.35:
        time.sleep(random.uniform(0, random.choice((0.02, 0.15, 0.6))))
        return []
    if command.title == "order-log apply" or line == FOUNDING:
        return frozen_at(cluster, ("log",), ("!.wal", "sync"), 1, is_over)
    if random.random() < 0.6:
        return frozen_at(cluster, store_writers(cluster), ("configurations", "/manifests", "/parts", "released"), 3, is_over)
    return frozen_at(cluster, ("node",), ("/store", "label", "last-read"), 2, is_over)


def in_change(prepare, *words):
    """One cut or two meet the command, which is killed too half of the time."""

    def moment(cluster, clients, target):
        with dealing(clients):
            most_lanes = max(cluster.lanes, getattr(cluster, "most_lanes", 0))
            prepare(cluster)
            cluster.publish()
            cluster.start_all()
            command = Repeating(cluster, *words)
            frozen = await_moment(cluster, command, cluster.lanes > most_lanes)
            say("the command", f"last said {command.lines[-1:]}" if command.is_alive() else "has ended")
            if cluster.random.random() < 0.5:
                command.kill()
            strike(cluster, target, frozen)
            if cluster.random.random() < 0.4:
                cluster.start_all()
                time.sleep(cluster.random.uniform(0.2, 4))
                strike(cluster, target)
            cluster.start_all()
            command.finish("after the power was back")
            cluster.retire()
            cluster.up()

    return moment


def other_lanes(cluster):
    cluster.lanes = lanes.other_count(cluster, cluster.random.choice(("add", "add", "retire", "retire", "revive")))
    say("to", cluster.lanes, "lanes")


def other_layout(cluster):
    """Other shards and lanes. Some nodes move, some leave, and some are new."""
    shards, replicas = cluster.random.choice(((1, 2), (2, 2), (2, 2), (3, 2), (1, 3)))
    old = cluster.random.sample(cluster.every("node"), len(cluster.every("node")))
    kept = old[: cluster.random.randint(1, shards * replicas)]
    cluster.leaving = old[len(kept) :]
    for number, node in enumerate(kept + [cluster.add("node") for _ in range(shards * replicas - len(kept))]):
        node["shard"] = number % shards
    say(f"to {shards} shards of {replicas}, without", names(cluster.leaving))
    other_lanes(cluster)


def other_log_servers(cluster):
    cluster.leaving = cluster.random.sample(cluster.every("log"), cluster.random.choice((1, 1, 2)))
    say("replacing", *names(cluster.leaving), "by", *names(cluster.add("log") for _ in cluster.leaving))


def next_version(cluster):
    """The nodes are restarted with one more version, one by one."""
    cluster.versions += 1
    cluster.binary = cluster.folder / f"ledgerline-{cluster.versions}"
    # `version activate` must be the nodes' own build.
    choice = f'program="{cluster.executable}"; [ "$1" != version ] || program="{cluster.build or cluster.executable}"'
    cluster.binary.write_text(f'#!/bin/sh\n{choice}\nexec "$program" --versions {cluster.versions} "$@"\n')
    cluster.binary.chmod(0o755)
    for node in cluster.every("node"):
        cluster.do("stop", [node], quietly=True)
        cluster.up()


def new_build(cluster):
    cluster.numbers["builds"] += 1
    with open(build := shutil.copy(cluster.executable, cluster.folder / f"files/build-{cluster.numbers['builds']}"), "ab") as file:
        file.write(bytes(cluster.numbers["builds"]))
    return build


def in_deploy(cluster, _clients, target):
    """Another build with the same rules is rolled out by the probes, half of the time in the documented order. The cut comes in its midst."""
    cluster.build = new_build(cluster)
    nodes = cluster.random.sample(cluster.every("node"), len(cluster.every("node")))
    if cluster.random.random() < 0.5:
        first = cluster.one_of_each_shard()
        nodes.sort(key=lambda node: node not in first)
    struck_after = cluster.random.choice(nodes)
    for node in nodes:
        cluster.do("stop", [node])
        node["build"] = cluster.build
        if node is struck_after and target != "nothing":
            cluster.start_all()
            time.sleep(cluster.random.uniform(0, 2))
            strike(cluster, target)
        cluster.up()


def without_a_log_server(cluster, clients, target):
    """One log server stays off after the cut, perhaps in a change of the lanes, and is given up. Later it returns with its disk."""
    random, gone = cluster.random, cluster.any("log")
    with dealing(clients):
        if random.random() < 0.4:
            cluster.do("kill", [gone])
        if changes_lanes := random.random() < 0.7:
            other_lanes(cluster)
            cluster.publish()
            (applying := Repeating(cluster, "layout", "apply")).reach(random.choice((FOUNDING, APPROVED)))
            time.sleep(random.uniform(0, 0.1))
            applying.give_up()
            say("the command last said", applying.lines[-1:])
        strike(cluster, target, random.sample(cluster.every("log"), len(cluster.every("log")) - 1) + [gone])
        cluster.leaving = [gone]
        say("without", gone["name"], "and with", cluster.add("log")["name"])
        cluster.publish()
        cluster.do("start", others := [process for process in cluster.processes if process is not gone], quietly=True)
        recovering = Repeating(cluster, "order-log", "recover", "--without", gone["name"])
        if random.random() < 0.5:
            strike(cluster, target, frozen_at(cluster, ("log",), ("sync", "!.wal"), 15, lambda: not recovering.is_alive()))
            cluster.do("start", others, quietly=True)
        recovering.finish("to go on without a server")
        cluster.start_all()
        clients.probe.expect_answers("after going on without a server")
        Repeating(cluster, "order-log", "apply").finish("to add the successor")
        if changes_lanes:
            Repeating(cluster, "layout", "apply").finish("after going on without a server")
        cluster.retire()
        cluster.up()


def in_topic_replacement(cluster, clients, target):
    """Results are kept for 12 minutes, so in a younger ledger the new topic must get every one, at its old offset."""
    topic = cluster.random.choice(RESULTS_TOPICS + POSTED_TOPICS)
    say("deleting", topic)
    cluster.delete_topic(topic)
    if not wait_until(lambda: ("topic_lost", topic) in alerts(cluster), PATIENCE_S):
        raise RuntimeError(f"no alert names the deleted topic {topic}")
    if cluster.random.random() < 0.6:
        CHANGES["@lanes"](cluster, clients, "logs") if topic in RESULTS_TOPICS else strike(cluster, "ledger")
    in_change(lambda _: None, "topics", "replace", "--topic", topic)(cluster, clients, target)
    # Another consumer takes this one's place, and reads from the beginning.
    (clients.live if topic in RESULTS_TOPICS else clients.live_posted).process.kill()


CHANGES = {
    "@lanes": in_change(other_lanes, "layout", "apply"),
    "@resize": in_change(other_layout, "layout", "apply"),
    "@log-apply": in_change(other_log_servers, "order-log", "apply"),
    "@version": in_change(next_version, "version", "activate"),
    "@deploy": in_deploy,
    "@without": without_a_log_server,
    "@replace-topic": in_topic_replacement,
}
