"""What operators and careless producers do to a ledger under load. Results must flow after each."""

import json
import re
import subprocess
import time

from confluent_kafka.admin import ConfigResource

from clients import export, request
from faults import free_address, staged
from model import TOPICS
from stage import wait_until


def send_huge_record(cluster, clients):
    """300 MB that are a few KB on the wire, between two ordinary events of the same batch."""
    event = b'{"id":"huge-%d-%d","time":0,"from":0,"to":1,"amount":1,"currency":"USD","x":"%s"}'
    number = cluster.random.randrange(10**9)
    values = [event % (number, n, b"x" * size) for n, size in enumerate((1, 300_000_000, 1))]
    clients.send_together("transfers", cluster.random.randrange(24), values)


def forge_result(cluster, clients, suffix=".results"):
    """A steady foreign writer must raise an alert, and stop no node, also while a replica of each shard is killed."""
    topic, partition = cluster.random.choice(list(TOPICS)) + suffix, cluster.random.randrange(4)
    forged = b'{"offset":0,"epoch":1,"position":0,"id":"x","status":"applied","balance":1}'

    def alerted():
        clients.forge(topic, partition, forged, seconds=2)
        nodes = json.loads(cluster.command("status", "--config", cluster.config, "--json"))["nodes"]
        alerts = [alert for node in nodes if node["status"] for alert in node["status"]["alerts"]]
        return ("foreign_results", f"{topic}-{partition}") in [(alert["kind"], alert["subject"]) for alert in alerts]

    if not wait_until(alerted, 120):
        raise RuntimeError(f"no node raised an alert for foreign records in {topic}-{partition}")
    cluster.do("kill", cluster.one_of_each_shard())
    clients.forge(topic, partition, forged, seconds=5)


def copy_ledger(cluster, clients):
    """A ledger made from this one's checkpoint store must start as the serial run at the epoch that `init` names."""
    name = f"copy{cluster.random.randrange(10**9)}"
    config = cluster.folder.parent / f"{name}.toml"
    kafka = f"[kafka]\nbrokers = {cluster.brokers.split(',')}\ntopic_prefix = '{name}.'\n" if cluster.brokers else ""
    config.write_text(
        f"[checkpoints]\nurl = '{name}'\n{kafka}"
        f"[[log_servers]]\nname = 'log'\ndir = '{name}-log'\naddress = '{free_address()}'\nhttp = '{free_address()}'\n"
        f"[[nodes]]\nname = 'only'\nshard = 0\ndir = '{name}-node'\nmesh = 'localhost:1'\nhttp = 'localhost:2'\n"
    )
    listed = cluster.command("checkpoints", "--store", cluster.config, "--json")
    clients.record.checkpoints += map(json.loads, listed.splitlines())
    words = [cluster.binary, "log-server", "--config", config, "--name", "log"]
    with open(config.with_suffix(".log"), "w") as log, subprocess.Popen(words, stdout=log, stderr=log) as server:
        try:
            said = cluster.command("init", "--config", config, "--from-store", cluster.config, "--tables-only", "--accept-missing-events")
        finally:
            server.kill()
    copy = export(cluster.binary, config, cluster.folder.parent / "copied", "--last-checkpoint")
    if isinstance(copy, str):
        raise RuntimeError(f"the copy cannot be exported: {copy}")
    # It is as old as its checkpoint, so nothing counts as seen before it began.
    clients.record.snapshots.append(copy._replace(start=0, epoch=int(re.search(r"epoch (\d+)", said)[1])))


def write_bases(cluster, _clients):
    """Every shard writes new bases while garbage is collected. Then all nodes have to restore from what is left."""
    for node in cluster.one_of_each_shard():
        status, body = request(node["http"], "POST", "/v1/bases")
        if status not in range(200, 300):
            raise RuntimeError(f"{node['name']} was asked for bases, and answered {status} {body[:200]}")
    time.sleep(cluster.random.uniform(4, 12))
    cluster.do("wipe", cluster.every("node"))


def unsafe_topics(admin, sources_are_synced):
    """Yields where brokers are not told to keep what they acknowledge."""
    due = {"retention.ms": "-1", "retention.bytes": "-1"} | ({"flush.messages": "1"} if sources_are_synced else {})
    for topic, answer in admin.describe_configs([ConfigResource("topic", topic) for topic in TOPICS]).items():
        for name, value in due.items():
            if (found := answer.result()[name].value) != value:
                yield f"{topic.name} has {name}={found}, not {value}"


OPERATIONS = {
    "resize": staged("operate", "resize"),
    "interrupted-resize": staged("operate", "interrupted-resize"),
    "huge-record": send_huge_record,
    "foreign-result": forge_result,
    "copy-ledger": copy_ledger,
    "new-bases": write_bases,
}
