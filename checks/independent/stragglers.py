"""A broker is slow or sidelined, and then something else fails. Only a stock admin client says who is in sync."""

import re
import shutil
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from confluent_kafka import KafkaException
from confluent_kafka.admin import ConfigResource

from clients import POSTED_TOPICS, RESULTS_TOPICS
from model import TOPICS
from stage import wait_until
from upkeep import PATIENCE_S

LEDGER_TOPICS = [*TOPICS, *RESULTS_TOPICS, *POSTED_TOPICS]


def in_sync(cluster):
    with suppress(KafkaException):
        topics = cluster.admin.list_topics(timeout=2).topics
        return [p.isrs for name in TOPICS for p in topics[name].partitions.values()]
    return []


def is_out(cluster, broker):
    """Whether the two others alone are in sync for most source partitions. An idle partition keeps all three."""
    out = [len(brokers) == 2 and broker not in brokers for brokers in in_sync(cluster)]
    return sum(out) > len(out) / 2


def traces(cluster):
    """The settings that still hold a value of the ledger's, and any `min.insync.replicas` but 2."""
    try:
        asked = [[ConfigResource("topic", name) for name in LEDGER_TOPICS]] + [[ConfigResource("broker", id)] for id in "012"]
        answers = [answer for some in asked for answer in cluster.admin.describe_configs(some, request_timeout=10).items()]
        settings = [(of, name, entry.value or "") for of, answer in answers for name, entry in answer.result().items()]
    except KafkaException as error:
        return [str(error)]
    left = [f"{of.name}: {name}={value}" for of, name, value in settings if re.search(r"(^|,)00\d", value)]
    return left + [f"{of.name}: {name}={value}" for of, name, value in settings if name == "min.insync.replicas" and of.name in LEDGER_TOPICS and value != "2"]


def expect_no_trace(cluster):
    if not wait_until(lambda: not traces(cluster), PATIENCE_S):
        raise RuntimeError(f"{PATIENCE_S} s after every broker was back in sync, there was still {traces(cluster)[:5]}")


def strike(*faults):
    return lambda cluster: [cluster.order("strike", fault) for fault in faults]


def restore_alone(cluster):
    """The command must need neither a node nor the checkpoint store."""
    cluster.do("kill", cluster.every("node") + cluster.every("s3"))
    cluster.command("kafka", "restore", "--config", cluster.config)
    if not wait_until(cluster.fully_replicated, PATIENCE_S):
        raise RuntimeError("`kafka restore` did not bring the broker back")
    expect_no_trace(cluster)


def straggle(first, then, cluster, _clients):
    expect_no_trace(cluster)
    broker = int(re.search(r"broker-(\d)", cluster.order("strike", first))[1])
    began = time.monotonic()
    # One time in four, the next fault meets whatever step the nodes have reached.
    if cluster.random.random() < 0.75:
        if not wait_until(lambda: is_out(cluster, broker), 30) and first == "sideline-broker":
            raise RuntimeError(f"broker {broker} was sidelined, but the two others were never alone in sync")
        # The mildest slowness need not be named on a busy machine, so this is shown and not judged.
        print(f"    {'out' if is_out(cluster, broker) else 'not out'} after {time.monotonic() - began:.1f} s", flush=True)
    time.sleep(cluster.random.uniform(0, 5))
    then(cluster)


def lose_the_last_disk(is_sidelined, cluster, _clients):
    """One broker falls behind, the next crashes, and the last in sync loses its disk. `local up` must not let it be elected."""
    first, second, last = cluster.random.sample(cluster.every("broker"), 3)
    number = lambda broker: int(broker["name"][-1])
    if is_sidelined:
        cluster.command("kafka", "sideline", number(first), "--config", cluster.config)
    else:
        cluster.do("kill", [first])
    # The nodes would bring a sidelined broker back. Kafka goes on acknowledging events that nobody has read.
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
    cluster.command("kafka", "restore", "--config", cluster.config)


def steps(seconds):
    firsts = ("slow-broker-network", "slow-broker-host", "slow-broker-disk", "sideline-broker")
    return {f"{first}+{name}": partial(straggle, first, then) for first in firsts for name, then in seconds.items()}


# The stage strikes another broker than the slow one. Results must flow, so the nodes have to bring that one back.
STRAGGLERS_MASKED = steps(
    {fault: strike(fault) for fault in ("kill-broker", "pause-broker", "wipe-broker", "kill-node")}
    | {"kill-store-and-broker": lambda cluster: (cluster.do("kill", cluster.every("s3")), strike("kill-broker")(cluster))}
)
STRAGGLERS = STRAGGLERS_MASKED | steps({fault: strike(fault) for fault in ("power-loss", "wipe-nodes")})
STRAGGLERS["sideline-broker+restore-alone"] = partial(straggle, "sideline-broker", restore_alone)
# These need `--local`.
LOST_DISKS = {
    "sideline-broker+lose-the-last-disk": partial(lose_the_last_disk, True),
    "kill-broker+lose-the-last-disk": partial(lose_the_last_disk, False),
}
