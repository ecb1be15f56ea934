"""Once 16,384 idempotent producers have written to a partition within 15 minutes, it takes nothing from a new one.

`Sequences` in crates/protocol/src/topics/sequences.rs holds no more. The control has 16,000.
"""

from native import LISTEN, Client
from rig import IS_CONTROL, Rig, batch, need, until, verdict

with Rig() as rig:
    rig.serve(*LISTEN)
    client, taken, wanted = Client(), 0, 16_000 if IS_CONTROL else 16_384

    def send_from_new_producers(count):
        producers = client.new_producers(count)
        for producer in producers:
            client.send_batches("transfers", {0: batch([b"x"], producer=(*producer, 0))})
        return sum(client.errors("transfers") == [0] for _ in producers)

    while taken < wanted:
        taken += need(send_from_new_producers(min(256, wanted - taken)), f"only {taken} producers got in")
    is_bug = not until(lambda: send_from_new_producers(1), 10)
    verdict(is_bug, f"after {taken} producers, a new one's event was {'not ' if is_bug else ''}taken within 10 s")
