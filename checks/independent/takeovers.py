"""A replica that has fallen behind must serve its shard alone. Its siblings stay out until results have flowed."""

import time
from signal import SIGKILL, SIGSTOP

from faults import one_of_each_shard
from model import TOPICS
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
    return [node for node in cluster.every("node") if node not in nodes]


def wake_and_lose_siblings(cluster, clients):
    sleepers = one_of_each_shard(cluster)
    cluster.strike(sleepers, SIGSTOP)
    send_large_batches(cluster, clients, 1)
    time.sleep(cluster.random.choice((0, 1, 3, 15)))
    cluster.wake(sleepers)
    time.sleep(cluster.random.choice((0, 0.02, 0.1, 0.5)))
    cluster.strike(others(cluster, sleepers), cluster.random.choice((SIGKILL, SIGKILL, SIGSTOP)))


def wake_into_backlog(cluster, clients):
    """The sleepers missed epochs, nobody is left to ask for them, and the sources have filled since."""
    sleepers = one_of_each_shard(cluster)
    cluster.strike(sleepers, SIGSTOP)
    time.sleep(cluster.random.uniform(0.5, 8))
    cluster.strike(others(cluster, sleepers))
    send_large_batches(cluster, clients, 4)
    cluster.wake(sleepers)


def trade_places(cluster, clients):
    """The replicas take turns to sleep, so that each takes over before it has caught up."""
    awake = one_of_each_shard(cluster)
    asleep = others(cluster, awake)
    cluster.strike(asleep, SIGSTOP)
    send_large_batches(cluster, clients, 1)
    for _ in range(12):
        time.sleep(cluster.random.uniform(0.05, 2))
        awake, asleep = asleep, awake
        cluster.wake(awake)
        cluster.strike(asleep, SIGSTOP)


TAKEOVERS = {
    "wake-and-lose-siblings": wake_and_lose_siblings,
    "wake-into-backlog": wake_into_backlog,
    "trade-places": trade_places,
}
