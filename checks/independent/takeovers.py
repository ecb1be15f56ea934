"""A replica that has fallen behind must serve its shard alone. Its siblings stay out until results have flowed."""

import time

from model import TOPICS
from stage import wait_until
from upkeep import PATIENCE_S, lane_offsets
from workload import Workload

BATCH_EVENTS = 5000
PADDING_BYTES = 200


def send_large_batches(cluster, clients, count):
    """Each is about 1 MiB on the wire. They go to a few partitions, so that some have several waiting."""
    random = cluster.random
    workload = Workload(clients.seed, f"large{random.randrange(10**9)}")

    def padded(value):
        padding = b',"padding":"%s"}' % workload.random.randbytes(PADDING_BYTES).hex().encode()
        return value[:-1] + padding if value and value.endswith(b"}") else value

    for _ in range(count):
        topic, values = random.choice(list(TOPICS)), []
        while len(values) < BATCH_EVENTS:
            drawn, value = workload.next()
            values += [padded(value)] * (drawn == topic)
        clients.send_together(topic, random.randrange(3), values)


def others(cluster, nodes):
    return [node for node in cluster.every("node") if node["name"] not in [one["name"] for one in nodes]]


def wake_and_lose_siblings(cluster, clients):
    sleepers = cluster.one_of_each_shard()
    cluster.do("pause", sleepers)
    send_large_batches(cluster, clients, 1)
    time.sleep(cluster.random.choice((0, 1, 3, 15)))
    cluster.do("start", sleepers)
    time.sleep(cluster.random.choice((0, 0.02, 0.1, 0.5)))
    cluster.do(cluster.random.choice(("kill", "kill", "pause")), others(cluster, sleepers))


def wake_into_backlog(cluster, clients):
    """The sleepers missed epochs, nobody is left to ask for them, and the sources have filled since."""
    sleepers = cluster.one_of_each_shard()
    cluster.do("pause", sleepers)
    time.sleep(cluster.random.uniform(0.5, 8))
    cluster.do("kill", others(cluster, sleepers))
    send_large_batches(cluster, clients, 4)
    cluster.do("start", sleepers)


def wake_after_the_trim(cluster, _clients):
    """The order log no longer has what the sleepers would read next, and no sibling is left to say where to go on."""
    sleepers = cluster.one_of_each_shard()
    cluster.do("pause", sleepers)
    ends, in_use = lane_offsets(cluster, "last"), set(range(cluster.settings()["order_log"]["lanes"]))

    def is_trimmed():
        # A retired lane gets no more records, so no trim passes its end.
        copies = [(lane, first > ends[name, lane]) for (name, lane), first in lane_offsets(cluster, "first").items() if lane in in_use]
        return {lane for lane, _ in copies} == in_use and all(has_passed for _, has_passed in copies)

    if not wait_until(is_trimmed, PATIENCE_S):
        raise RuntimeError("the order log was not trimmed while some replicas slept")
    cluster.do("kill", others(cluster, sleepers))
    cluster.do("start", sleepers)


def trade_places(cluster, clients):
    """The replicas take turns to sleep, so that each takes over before it has caught up."""
    awake = cluster.one_of_each_shard()
    asleep = others(cluster, awake)
    cluster.do("pause", asleep)
    send_large_batches(cluster, clients, 1)
    for _ in range(12):
        time.sleep(cluster.random.uniform(0.05, 2))
        awake, asleep = asleep, awake
        cluster.do("start", awake)
        cluster.do("pause", asleep)


TAKEOVERS = {
    "wake-and-lose-siblings": wake_and_lose_siblings,
    "wake-into-backlog": wake_into_backlog,
    "wake-after-the-trim": wake_after_the_trim,
    "trade-places": trade_places,
}
