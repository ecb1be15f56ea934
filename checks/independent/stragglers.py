"""A broker is slow, and then something else fails. Only a stock admin client says who is in sync."""

import shutil
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from confluent_kafka import KafkaException

from model import TOPICS
from stage import wait_until
from upkeep import PATIENCE_S


def in_sync(cluster):
    with suppress(KafkaException):
        topics = cluster.admin.list_topics(timeout=2).topics
        return [p.isrs for name in TOPICS for p in topics[name].partitions.values()]
    return []


def is_out(cluster, broker):
    """Whether the two others alone are in sync for most source partitions."""
    out = [len(brokers) == 2 and broker not in brokers for brokers in in_sync(cluster)]
    return sum(out) > len(out) / 2


def strike(*faults):
    return lambda cluster: [cluster.order("strike", fault) for fault in faults]


def straggle(first, then, cluster, _clients):
    cluster.order("strike", first)
    time.sleep(cluster.random.uniform(0, 5))
    then(cluster)


def lose_the_last_disk(cluster, _clients):
    """One broker falls behind, the next crashes, and the last in sync loses its disk. `local up` must not let it be elected."""
    first, second, last = cluster.random.sample(cluster.every("broker"), 3)
    number = lambda broker: int(broker["name"][-1])
    cluster.do("kill", [first])
    # Kafka goes on acknowledging events that nobody has read.
    cluster.do("kill", cluster.every("node"))
    if not wait_until(lambda: is_out(cluster, number(first)), PATIENCE_S):
        raise RuntimeError(f"{first['name']} stayed in sync")
    time.sleep(3)
    cluster.do("kill", [second])
    if not wait_until(lambda: (found := in_sync(cluster)).count([number(last)]) > len(found) / 2, PATIENCE_S):
        raise RuntimeError(f"{last['name']} was never the last in sync")
    cluster.do("kill", [last])
    shutil.rmtree(Path(last["dir"]) / "data")
    print(f"    {first['name']} is behind, {second['name']} has crashed, and {last['name']} is empty", flush=True)
    cluster.up()


def steps(seconds):
    firsts = ("slow-broker-network", "slow-broker-host", "slow-broker-disk")
    return {f"{first}+{name}": partial(straggle, first, then) for first in firsts for name, then in seconds.items()}


# The stage strikes another broker than the slow one. Results must flow.
STRAGGLERS_MASKED = steps(
    {fault: strike(fault) for fault in ("kill-broker", "pause-broker", "wipe-broker", "kill-node")}
    | {"kill-store-and-broker": lambda cluster: (cluster.do("kill", cluster.every("s3")), strike("kill-broker")(cluster))}
)
STRAGGLERS = STRAGGLERS_MASKED | steps({fault: strike(fault) for fault in ("power-loss", "wipe-nodes")})
# This needs `--local`.
LOST_DISKS = {"kill-broker+lose-the-last-disk": lose_the_last_disk}
