"""300 consumers fetch recent results at the same moment, and take a node to over twice its `memory_mib`.

`fetch` in crates/kafka-server/src/fetch.rs waits for room only after the results have been copied for that reader.
The control's consumers fetch the source topic, whose batches are shared.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from memory import Watch
from native import LISTEN, Client
from rig import IS_CONTROL, Rig, batch, need, transfer, verdict

CONSUMERS, TOPIC = 300, "transfers" if IS_CONTROL else "transfers.results"


def is_served(consumer):
    try:
        return len(consumer.answer()) > 1000
    except OSError:
        return False


with Rig() as rig, ThreadPoolExecutor(CONSUMERS) as pool:
    watch = Watch(rig.serve(*LISTEN, *rig.wallets(10**12, 0), memory_mib=1024), 1024 * 1.5)
    bursts = [
        {p: batch([transfer(f"t-{turn}-{p}-{n}", 1, 2, 1) for n in range(1000)]) for p in range(24)}
        for turn in range(3)
    ]
    producer, consumers = Client(), [Client() for _ in range(CONSUMERS)]
    for burst in bursts:
        need(producer.produce("transfers", burst), "a batch was refused")
    answers = pool.map(is_served, consumers)
    with contextlib.suppress(OSError):
        for consumer in consumers:
            consumer.send_fetch(TOPIC, range(24))
    need(sum(answers) == CONSUMERS or watch.has_killed(), "not every consumer was served")
    verdict(watch.peak > 1024 * 1.25, f"{CONSUMERS} consumers took a node with memory_mib = 1024 to {watch.peak} MiB")
