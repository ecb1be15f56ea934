"""With one shard paused, the other reads events from native topics that get no result. "Events waiting" shows about 0.

`figuresOf` in crates/server/console/figures.js falls back on `queued_events`, which leaves out all that was cut into a
batch. The control pauses nothing.
"""

import signal
import time

from confluent_kafka import Producer

from browser import Browser
from rig import IS_CONTROL, KAFKA, PATIENCE_S, PORT, Rig, eventually, fetch_json, need, transfer, verdict

EVENTS = 2000
with Rig() as rig:
    rig.write(logs=[0], shards=(0, 1), tuning="memory_mib = 512", native=True)
    rig.create(*rig.wallets(10**6, 0))
    page = Browser(rig)
    eventually(lambda: page.shows("ledger"), "the console has loaded")
    producer = Producer(
        {"bootstrap.servers": f"127.0.0.1:{KAFKA}", "enable.idempotence": True, "log_level": 0, "linger.ms": 1000}
    )

    def led_by_shard_0():
        metadata = producer.list_topics("transfers", PATIENCE_S)
        ours = [id for id, broker in metadata.brokers.items() if broker.port == KAFKA]
        return [id for id, partition in metadata.topics["transfers"].partitions.items() if partition.leader in ours]

    eventually(led_by_shard_0, "shard 0 leads a partition")
    partitions = led_by_shard_0()[:4]
    for partition in partitions:
        producer.produce("transfers", transfer(f"first-{partition}", 1, 2, 1), partition=partition)
    need(producer.flush(PATIENCE_S) == 0, "the ledger takes no events")
    before = fetch_json(PORT, "/v1/status")["events"]
    if not IS_CONTROL:
        rig.signal(signal.SIGSTOP, "node1")
    for n in range(EVENTS):
        producer.produce("transfers", transfer(f"t-{n}", 1, 2, 1), partition=partitions[n % len(partitions)])
    producer.flush(10)
    time.sleep(5)
    status = fetch_json(PORT, "/v1/status")
    waiting, shown = EVENTS - (status["events"] - before), page.text("lag").replace(",", "")
    need(IS_CONTROL or status["listener"]["produce_bytes"] > 20 * EVENTS, "the node has not read the events")
    verdict(
        shown.isdigit() and int(shown) < waiting / 2, f"{waiting} events had no result, and the console showed {shown}"
    )
