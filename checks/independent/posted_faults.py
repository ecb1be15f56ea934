"""Faults that aim at what is promised of posted events."""

import time
from concurrent.futures import ThreadPoolExecutor

from clients import draw_request, post
from operations import forge_result

PAUSE_S = 8  # The documents say "more than 5 s".


def wake_with_requests_waiting(cluster, clients):
    """Requests that lay in a paused node's sockets must never run. They are recorded as refused, whatever they get."""
    node, drawn = cluster.any("node"), [draw_request(clients.probe.workload) for _ in range(8)]

    def send(number):
        start, (topic, route, values) = time.monotonic(), drawn[number]
        headers = {"Idempotency-Key": f"waiting-{start}"} if number % 2 else {}
        status, _ = post(node["http"], topic, route, values, headers)
        clients.record.add_posted(start, topic, values, "refused")
        return status

    cluster.do("pause", [node])
    time.sleep(0.5)
    with ThreadPoolExecutor(len(drawn)) as pool:
        statuses = pool.map(send, range(len(drawn)))
        time.sleep(PAUSE_S)
        cluster.do("start", [node])
    if set(statuses := list(statuses)) - {503, "broken"}:
        raise RuntimeError(f"requests that waited {PAUSE_S} s for {node['name']} got {statuses}")


def restart_without_kafka(cluster, clients):
    """Every node starts on an empty disk while all brokers are down, and must answer all the same."""
    cluster.do("kill", cluster.every("broker"))
    clients.probe.expect_answers("while Kafka is down")
    before = clients.probe.expect_answers("while Kafka is down")
    cluster.do("wipe", cluster.every("node"))
    with cluster.running(cluster.every("node")):
        clients.probe.expect_remembered(before, "from nodes that started while Kafka is down")
        clients.probe.expect_answers("from nodes that started while Kafka is down")


POSTED_FAULTS = {
    "wake-with-requests-waiting": wake_with_requests_waiting,
    "restart-without-brokers": restart_without_kafka,
    "foreign-posted-result": lambda cluster, clients: forge_result(cluster, clients, ".posted"),
}
