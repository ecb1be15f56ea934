"""Runbooks that give nothing up, followed under load as the documents spell them. The judge excuses no event after them."""

import json
import shutil
import subprocess
import time
from pathlib import Path

from clients import POSTED_TOPICS, RESULTS_TOPICS, Snapshot, export
from stage import wait_until

PATIENCE_S = 120


def status(cluster):
    """The command fails if it finds a problem, and prints its report all the same."""
    words = [cluster.binary, "status", "--config", cluster.config, "--json"]
    return json.loads(subprocess.run(words, capture_output=True, timeout=60).stdout)


def alerts(cluster):
    nodes = [node["status"] for node in status(cluster)["nodes"] if node["status"]]
    return [(alert["kind"], alert["subject"]) for node in nodes for alert in node["alerts"]]


def export_without_nodes(cluster, clients):
    """`real_time` demands that the export has every event whose result anybody saw."""
    cluster.do("kill", cluster.every("node"))
    folder = cluster.folder.parent / "replayed"
    if isinstance(export(cluster.binary, cluster.config, folder, "--last-checkpoint"), Snapshot):
        raise RuntimeError("the last checkpoint was exported without a flag that names the risk")
    if not isinstance(snapshot := export(cluster.binary, cluster.config, folder), Snapshot):
        raise RuntimeError(f"the export without nodes failed: {snapshot}")
    clients.record.snapshots.append(snapshot)


def replace_topic(cluster, clients, topics, tail):
    """Results are kept for 12 minutes, so in a younger ledger the new topic must get every one, at its old offset."""
    topic = cluster.random.choice(topics)
    cluster.delete_topic(topic)
    if not wait_until(lambda: ("topic_lost", topic) in alerts(cluster), PATIENCE_S):
        raise RuntimeError(f"no alert names the deleted topic {topic}")
    clients.probe.expect_answers(f"while {topic} is missing")
    cluster.do("wipe", cluster.one_of_each_shard())
    print("   ", cluster.command("topics", "replace", "--config", cluster.config, "--topic", topic).strip(), flush=True)
    # Another consumer takes this one's place, and reads from the beginning.
    tail.process.kill()


def expect_halt(cluster, commands):
    """Starts the nodes beside the stage, which would take their end for a failure."""
    path = cluster.folder.parent / "halted.log"
    with open(path, "w") as log:
        nodes = [subprocess.Popen(words, stdout=log, stderr=log) for words in commands]
    try:
        if not wait_until(lambda: all(node.poll() for node in nodes), PATIENCE_S) or "halted" not in path.read_text():
            raise RuntimeError(f"on restored log disks, the nodes' exit codes are {[node.poll() for node in nodes]}; see {path}")
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def restore_log_disks(cluster, clients):
    """Two or three disks come back from a backup, and the third may be empty. Then the newer ones are put back."""
    servers, nodes = cluster.every("log"), cluster.every("node")
    folders = [Path(server["dir"]) for server in servers]
    commands = [Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1] for node in nodes]
    cluster.do("pause", servers)
    for folder in cluster.random.sample(folders, cluster.random.choice((2, 3))):
        shutil.copytree(folder, f"{folder}.backup")
    cluster.do("start", servers)
    clients.probe.expect_answers("after the backup")
    cluster.do("kill", servers + nodes)
    for folder in folders:
        folder.rename(f"{folder}.newer")
        if Path(f"{folder}.backup").exists():
            Path(f"{folder}.backup").rename(folder)
    with cluster.running(servers):
        expect_halt(cluster, commands)
    for folder in folders:
        shutil.rmtree(folder)
        Path(f"{folder}.newer").rename(folder)
    cluster.do("start", servers)
    cluster.command("order-log", "recover", "--config", cluster.config)


def restart_what_is_safe(cluster, clients):
    """Goes on killing whatever `status` calls safe to restart. Events must still be answered when it names no more."""
    while True:
        report = status(cluster)
        safe = {one["name"] for one in report["nodes"] + report["log_servers"] if one["safe_to_restart"]}
        running = [process for process in cluster.processes if process["name"] in safe and process["pid"]]
        if not running:
            break
        cluster.do("kill", [cluster.random.choice(running)])
        time.sleep(cluster.random.choice((0, 0, 1)))
    if all(process["pid"] for process in cluster.every("log")):
        raise RuntimeError("`status` called no log server of a healthy ledger safe to restart")
    clients.probe.expect_answers("without all that `status` called safe to restart")


RUNBOOKS = {
    "export-without-nodes": export_without_nodes,
    "replace-results-topic": lambda c, clients: replace_topic(c, clients, RESULTS_TOPICS, clients.live),
    "replace-posted-topic": lambda c, clients: replace_topic(c, clients, POSTED_TOPICS, clients.live_posted),
    "restore-log-disks": restore_log_disks,
    "restart-what-is-safe": restart_what_is_safe,
}
