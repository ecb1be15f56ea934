"""An HTTP reader of a partition that the ledger has not written to gets 410 when another writer's record is deleted.

It has no record number yet, so its pages end in front of that record. DeleteRecords stands in for retention.
The control has no other writer.
"""

import subprocess

from brokers import Ledger
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient
from rig import IS_CONTROL, PORT, are_ready, call, eventually, fetch_json, need, verdict

TOPIC, BROKER = "wallets.changes", f"127.0.0.1:{PORT + 80}"
RECORDS = f"/v1/outputs/{TOPIC}/partitions/0/records"


def page_after(path: str) -> str:
    page = fetch_json(PORT, path)
    return f"{RECORDS}?offset={page['next_offset']}&history={page['history']}"


with Ledger() as rig:
    rig.begin(1, kafka='[change_feed]\ntables = ["wallets"]\npartitions = 1')
    rig.start("node0")
    eventually(lambda: are_ready(0), "the node is ready")
    path = page_after(RECORDS)
    if not IS_CONTROL:
        subprocess.run(["kcat", "-P", "-b", BROKER, "-t", TOPIC, "-p", "0"], input=b"stray\n", check=True)
    path = page_after(path)
    admin = AdminClient({"bootstrap.servers": BROKER, "log_level": 0})
    for deletion in admin.delete_records([TopicPartition(TOPIC, 0, 0 if IS_CONTROL else 1)]).values():
        deletion.result()
    status, text = call(PORT, path)
    need(status in (200, 410), text)
    verdict(status == 410, f"a reader that has missed nothing got {status}")
