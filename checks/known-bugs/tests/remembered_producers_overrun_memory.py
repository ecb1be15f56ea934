"""16,000 idempotent producers each write to 64 partitions, which is within the limit, and take a node past its memory.

`Sequences` in crates/protocol/src/topics/sequences.rs has no share in `Budget`, and each checkpoint clones it.
In the control, 20 producers send the same batches.
"""

from memory import BOUND_MIB, MEMORY_MIB, Watch
from native import LISTEN, Client
from rig import IS_CONTROL, Rig, batch, eventually, is_saved, need, verdict

TOPICS = {"transfers": 24, "payments": 36, "refunds": 4}
with Rig() as rig:
    watch, client = Watch(rig.serve(*LISTEN), 2000), Client()

    first = client.new_producers(20)
    for turn in range(800):
        for producer in first if IS_CONTROL else client.new_producers(20):
            data = batch([b"x"], producer=(*producer, turn if IS_CONTROL else 0))
            for topic, count in TOPICS.items():
                client.send_batches(topic, dict.fromkeys(range(count), data))
        errors = {error for _ in range(20) for topic in TOPICS for error in client.errors(topic)}
        need(errors == {0}, f"batches were refused with {errors}")
    for _ in range(4):
        client.produce("transfers", {0: batch([b"x"])})
        eventually(is_saved, "a checkpoint is taken")
    verdict(watch.peak > BOUND_MIB, f"a ledger with memory_mib = {MEMORY_MIB} took {watch.peak} MiB")
