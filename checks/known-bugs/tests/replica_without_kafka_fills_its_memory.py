"""A replica that has not reached Kafka since its start keeps every result in memory, while its sibling runs the ledger.

`Early::note_completed` in crates/runtime/src/log/cluster.rs frees only posted results. All events have one id, so that no
table grows. In the control, the replica has reached Kafka before it is cut off.
"""

from brokers import Ledger, produce_many
from memory import judge_under_load
from rig import IS_CONTROL, PORT, are_ready, cut_off, eventually, fetch_json, is_answered, transfer, until

EVENTS = [transfer("t" * 64, 1, 2, 1)] * 15_000


def send(_):
    for partition in range(4):
        produce_many(partition, EVENTS)


with Ledger() as rig:
    rig.begin(1, shards=(0, 0))
    if not IS_CONTROL:
        cut_off("node1", PORT + 80, "reject with tcp reset")
    rig.start("node0", "node1")
    eventually(lambda: are_ready(0, 1) if IS_CONTROL else are_ready(0), "the ledger runs")
    if IS_CONTROL:
        cut_off("node1", PORT + 80, "reject with tcp reset")

    def send_in_step(second):
        "A replica that fell far behind would skip to a checkpoint, and so skip results."
        send(second)
        until(lambda: rig.has_ended("node1") or is_answered(1), 30)
        until(lambda: fetch_json(PORT, "/v1/status")["events"] >= second * 4 * len(EVENTS), 10)

    judge_under_load(rig, ["node1"], send_in_step, 4 * len(EVENTS), 90)
